// Computes a digest of each document, ten times over, with one iteration for each long row.
// The loop isn't laid out like the rows, so most of the unchanged array moves in every round.
#include "common.hpp"

int main() {
  for (const char* name : {"row_digests/text", "row_digests/digest"}) tarn::remove(name);
  constexpr Index kDocuments = sized(3'000, 30'000), kWords = 1'700, kRounds = 10;
  const auto text = tarn::create<int>("row_digests/text", Domain{kDocuments, kWords});
  const auto digest = tarn::create<std::uint64_t>("row_digests/digest", Domain{kDocuments});
  tarn::forall(text.domain(),
               [=](Index d, Index w) { text(d, w) = int(scramble(d * kWords + w) % 50'000); });

  const double cluster = seconds([&] {
    for (Index round = 0; round < kRounds; ++round)
      tarn::forall(digest.domain(), [=](Index d) {
        std::uint64_t state = digest(d);
        for (Index w = 0; w < kWords; ++w) state = state * 33 ^ int(text(d, w));
        digest(d) = state;
      });
  });

  const std::vector<int> words = text.get();
  std::vector<std::uint64_t> wanted(kDocuments);
  const double one_core = seconds([&] {
    for (Index round = 0; round < kRounds; ++round)
      for (Index d = 0; d < kDocuments; ++d)
        for (Index w = 0; w < kWords; ++w) wanted[d] = wanted[d] * 33 ^ words[d * kWords + w];
  });

  const bool right = digest.get() == wanted;
  for (const char* name : {"row_digests/text", "row_digests/digest"}) tarn::remove(name);
  return verdict("row_digests", cluster, one_core, right ? 0 : 1);
}
