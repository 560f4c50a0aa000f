// Lets many readers each follow 1,500 links to nearby pages, counting a visit at every page.
// Each iteration is a long chain of dependent reads and increments, on paths that merge.
#include "common.hpp"

int main() {
  for (const char* name : {"link_surfers/link", "link_surfers/visits", "link_surfers/last"})
    tarn::remove(name);
  constexpr Index kPages = sized(1'600'000, 16'000'000), kReaders = sized(2'500, 25'000),
                  kClicks = 1'500;
  const auto link = tarn::create<Index>("link_surfers/link", Domain{kPages});
  const auto visits = tarn::create<Index>("link_surfers/visits", Domain{kPages});
  const auto last = tarn::create<Index>("link_surfers/last", Domain{kReaders});
  tarn::forall(link.domain(),
               [=](Index p) { link(p) = (p / 64 + 1 + Index(scramble(p) % 120)) * 64 % kPages; });

  const double cluster = seconds([&] {
    tarn::forall(last.domain(), [=](Index reader) {
      Index page = Index(scramble(reader + kPages) % kPages);
      for (Index click = 0; click < kClicks; ++click) visits(page) += 1, page = link(page);
      last(reader) = page;
    });
  });

  const std::vector<Index> links = link.get();
  std::vector<Index> wanted(kPages), wanted_last(kReaders);
  const double one_core = seconds([&] {
    for (Index reader = 0; reader < kReaders; ++reader) {
      Index page = Index(scramble(reader + kPages) % kPages);
      for (Index click = 0; click < kClicks; ++click) wanted[page] += 1, page = links[page];
      wanted_last[reader] = page;
    }
  });

  const bool right = visits.get() == wanted && last.get() == wanted_last;
  for (const char* name : {"link_surfers/link", "link_surfers/visits", "link_surfers/last"})
    tarn::remove(name);
  return verdict("link_surfers", cluster, one_core, right ? 0 : 1);
}
