"""A reduction with the user's operator over scattered reads holds millions of its values outside the pager, and gets its workers killed.

Promise: "Data beyond --memory changes time only" (docs/guarantees.md); "--memory covers a node and all its workers" (docs/internals/memory.md). No limit in
docs/program/errors.md covers this, and the body allocates nothing.

What happens: a histogram of 16 bins over 40 million lookups in a table of 32 MB fails with "its workers keep ending: the worker ... was killed for using more than 512 MiB of memory".
The excess grows with --memory, while the margin before a kill stays at 256 MiB. With half the memory and lookups, a worker took over 600 MiB in both of two runs.
The control is the same reduction with its reads in order.

Expected: the right counts.

Cause, from reading: shipped iterations wait as records of 8 bytes, up to a 16th of the allowance, and then end in the order of the blocks that they read. Each of their chunks is
meanwhile open in full, at 128 bytes a value, in a std::vector of ValueGroups::open (src/worker/launch/value_groups.cpp), which the pager neither counts nor moves out.
"""

# Open bug: expected to fail.

from _shared import must_fit

must_fit(
    r"""
struct Counts { Word bin[16]; };

bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kLookups = 40'000'000;
  const auto table = fresh<Word>("table", Domain{kTable});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  const auto place = [=](Index k) { return control ? k / 10 : Index(scramble(k) % kTable); };
  const auto add = [](Counts a, Counts b) {
    for (int k = 0; k < 16; ++k) a.bin[k] += b.bin[k];
    return a;
  };
  const Counts counts = tarn::reduce(Domain{kLookups}, add, [=](Index k) {
    Counts one{};
    one.bin[table(place(k)) % 16] = 1;
    return one;
  });
  Counts expected{};
  for (Index k = 0; k < kLookups; ++k) ++expected.bin[place(k) % 100 % 16];
  return std::ranges::equal(counts.bin, expected.bin);
}
""",
    "512M",
)
