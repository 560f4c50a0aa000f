"""Requires one answer of a body in `main` and in every layout."""

from typing import NoReturn

from _serial import holds

PRELUDE = r"""
void everywhere(const char* what, Index size, auto body, auto want) {
  std::vector<double> in_main;
  tarn::step([&] { for (Index k = 0; k < size; ++k) in_main.push_back(body(k)); });
  compare(what, in_main, want);
  for (const auto distribution : {tarn::Distribution::block, tarn::Distribution::block_cyclic})
    for (const Index block : {size, size / 13}) {
      const auto out = fresh<double>("out", Domain(size).distributed(distribution, {block}));
      tarn::forall(out.domain(), [=](Index k) { out(k) = body(k); });
      compare(what, out.get(), want);
      compare(what, tarn::collect(out.domain(), body), want);
      compare(what, tarn::on(out(1), [=] { return body(1); }), want(1));
    }
}
"""


def holds_everywhere(source: str) -> NoReturn:
    holds(PRELUDE + source)
