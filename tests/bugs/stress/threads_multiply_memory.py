"""The loops of 96 threads of one program together run within --memory."""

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
