"""In every form of loop, a write to a capture or an argument fails by name, and a cast that only reads does not."""

from _serial import holds

holds(
    r"""
struct Counter {
  char padded = 1;
  long count = 0;
  long next() const { return const_cast<Counter*>(this)->count++; }
};
[[gnu::noipa]] double first_of(double* values) { return values[0]; }
void refused(const char* what, auto work) { fails(what, "through a cast", work); }

void test() {
  const auto out = fresh<double>("out", Domain(300, 300));
  const auto lines = fresh<double>("lines", Domain(300));
  const Counter counter;
  Counter changing = counter;
  refused("rows", [&] { tarn::forall(out.domain(), [=](Index y, Index x) { out(y, x) = changing.next(); }); });
  refused("one iteration", [&] {
    tarn::reduce(out.domain(), tarn::sum, [=](Index y, Index x) { return y + x == 598 ? changing.next() : 0; });
  });
  refused("axes", [&] {
    tarn::reduce(out.domain(), tarn::along(lines, 0), tarn::sum, [=](Index, Index) { return 1.0 * changing.next(); });
  });
  refused("a stencil", [&] {
    tarn::stencil(lines, tarn::Stencil<1>(1, {tarn::Edge::clamp}, 1), [=](auto u) { return u(0) + changing.next(); });
  });
  using List = std::vector<double>;
  refused("growth", [&] {
    tarn::forall(Domain(9), [](Index, const List& list) { const_cast<List&>(list).push_back(1); }, List(3));
  });
  refused("a nested vector", [&] {
    tarn::collect(Domain(9), [](Index k, const std::vector<List>& lists) { return const_cast<double&>(lists[k][900]) = 1; },
                  std::vector(9, List(1000)));
  });
  refused("a shipped call", [&] {
    tarn::on(lines(0), [](const Counter& given) { return given.next(); }, changing);
  });

  const auto first = [](Index, const List& list, const std::string& text) {
    return first_of(const_cast<double*>(list.data())) + text.size();
  };
  compare("a cast that reads", tarn::reduce(Domain(10), tarn::sum, first, List(100000, 2), std::string(50, 'x')), 520);
  compare("padding", tarn::on(lines(0), [](const Counter& given, long double x) { return given.padded + double(x); }, counter, 2.0L), 3);
}
"""
)
