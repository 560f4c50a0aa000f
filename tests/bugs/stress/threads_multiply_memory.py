"""Loops that a program's threads run at once each take a full share of the worker's memory, so together they get it killed.

Promise: "Data beyond --memory changes time only" (docs/guarantees.md); "--memory covers a node and all its workers" (docs/internals/memory.md). No page limits a program's
threads.

What happens: 96 threads each sum scattered reads of an array of their own, of 16 MB. They fail with "its workers keep ending: the worker ... was killed for using
more than 256 MiB of memory". With 32 threads and --memory 128M a node took 376 MiB. The control runs some of the same loops one after another.

Expected: the right sums.

Cause: every budget is a share of the whole allowance for one launch: Launch::working_bytes (src/worker/launch/launch.cpp), Exchange::most_loose_bytes and credit_bytes_
(launch/exchange.cpp), and the blocks that each launch's PinnedBlocks hold, at least four for each thread. Nothing divides them among the launches that are open, or makes further
launches wait.
"""

# Open bug: expected to fail.

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kSide = 1'400, kSize = kSide * kSide, kThreads = 96;
  std::vector<tarn::Array<Word, 2>> members;
  for (int k = 0; k < (control ? 8 : kThreads); ++k) {
    const auto member = members.emplace_back(fresh<Word>("member-" + std::to_string(k), Domain{kSide, kSide}));
    tarn::forall(member.domain(), [=](Index y, Index x) { member(y, x) = y * kSide + x; });
  }
  Word expected = 0;
  for (Index k = 0; k < kSize / 4; ++k) expected += scramble(k) % kSize;

  std::vector<Word> sums(members.size());
  std::vector<std::exception_ptr> errors(members.size());
  std::vector<std::jthread> threads;
  for (std::size_t t = 0; t < members.size(); ++t) {
    threads.emplace_back([&, t, member = members[t]] {
      try {
        sums[t] = tarn::reduce(Domain{kSize / 4}, tarn::sum, [=](Index k) {
          const Index place = scramble(k) % kSize;
          return +member(place / kSide, place % kSide);
        });
      } catch (const tarn::Error&) {
        errors[t] = std::current_exception();
      }
    });
    if (control) threads.clear();
  }
  threads.clear();
  for (const std::exception_ptr& error : errors)
    if (error) std::rethrow_exception(error);
  return std::ranges::count(sums, expected) == std::ssize(sums);
}
""",
    "256M",
)
