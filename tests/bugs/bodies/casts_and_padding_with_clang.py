"""With clang, a shipped call that writes an argument through a cast is refused, and padding is taken for no write."""

import os

from _serial import holds

os.environ["TARN_CXX"] = "clang++"
holds(
    r"""
struct Padded { char tag; double weight; short count; long double wide; };
struct Small { char tag; int count; float weight; };
struct Empty {};

void test() {
  const auto a = fresh<double>("a", Domain(600));
  Padded padded;
  Small small;
  std::memset(&padded, 0xAB, sizeof padded);
  std::memset(&small, 0xAB, sizeof small);
  padded.weight = padded.wide = small.weight = 2;
  tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::wrap}),
                [flag = true, padded, small](auto) { return flag * padded.weight * padded.wide * small.weight; });
  compare("padded captures", a(599), 8);
  const auto weigh = [](Empty, Small s, const Padded& p, const std::vector<Padded>& all, std::optional<Small> maybe) {
    return s.weight + p.wide + all[1].weight + maybe->weight;
  };
  compare("padded arguments", tarn::on(a(0), weigh, Empty{}, small, padded, std::vector(2, padded), std::optional(small)), 8);
  fails("an argument", "through a cast",
        [&] { tarn::on(a(0), [](const Small& s) { return ++const_cast<Small&>(s).count; }, small); });
}
"""
)
