// Times scattered accesses to as many blocks as a real machine holds. See `run`.
#include <chrono>
#include <cstdio>
#include <map>
#include <tarn/tarn.hpp>

namespace {

using tarn::Domain;
using tarn::Index;

constexpr Index kBlocks = 225'000;
constexpr Index kWindow = 1000;  // In blocks.
// Unwritten blocks of 1 MiB are swept as if on disk, and cost nothing to read.
constexpr Index kLargeSide = 1 << 17;

std::uint64_t scramble(std::uint64_t number) {
  number = (number + 1) * 0x9e3779b97f4a7c15;
  number = (number ^ number >> 32) * 0xd6e8feb86659fd93;
  return number ^ number >> 32;
}

// Accesses fall at random within a window of blocks, which moves once over the array. So each block
// gets as many whatever the window, and only the parcels differ.
struct Pattern {
  Index count;
  Index window;

  Index element(Index k, Index side) const {
    const std::uint64_t bits = scramble(k);
    const Index first = k * (kBlocks / window) / count * window;
    const Index block = (first + static_cast<Index>((bits >> 32) * window >> 32)) * 7919 % kBlocks;
    return block * side + static_cast<Index>(bits & (side - 1));
  }
};

tarn::Array<double, 1> fresh(Index side) {
  tarn::remove("a");
  return tarn::create<double>(
      "a", Domain(kBlocks * side).distributed(tarn::Distribution::block, {side}));
}

void require(bool right) {
  if (!right) throw std::runtime_error("a wrong answer");
}

double seconds_of(auto work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double seconds_in_unsaved_step(auto work, auto is_right) {
  struct Unsaved {};
  double seconds = 0;
  try {
    tarn::step([&] {
      seconds = seconds_of([&] { tarn::step(work); });
      require(is_right());
      throw Unsaved{};
    });
  } catch (const Unsaved&) {
    return seconds;
  }
  throw std::logic_error("the step was saved");
}

double reads(Pattern pattern) {
  const auto a = fresh(kLargeSide);
  return seconds_of([&] {
    require(tarn::reduce(Domain(pattern.count), tarn::sum, [=](Index k) {
              return k + static_cast<Index>(a(pattern.element(k, kLargeSide)));
            }) == pattern.count * (pattern.count - 1) / 2);
  });
}

// Each lookup's result goes home to an array that has as many blocks as the window.
double results(Pattern pattern) {
  const auto a = fresh(kLargeSide);
  tarn::remove("found");
  const auto found = tarn::create<Index>(
      "found", Domain(pattern.count)
                   .distributed(tarn::Distribution::block, {pattern.count / pattern.window}));
  return seconds_in_unsaved_step(
      [&] {
        tarn::forall(found.domain(), [=](Index k) {
          found(k) = k + static_cast<Index>(a(pattern.element(k, kLargeSide)));
        });
      },
      [&] {
        return tarn::reduce(found.domain(), tarn::sum,
                            [=](Index k) { return Index{found(k) != k}; }) == 0;
      });
}

// Each element is left with its own index, or with the sum of terms of 1 and 2.
template <bool kAdds>
double writes(Pattern pattern) {
  constexpr Index kSide = 128;
  double expected = 0;
  std::vector<bool> written(kBlocks * kSide);
  for (Index k = 0; k < pattern.count; ++k) {
    const Index element = pattern.element(k, kSide);
    expected += static_cast<double>(kAdds ? k % 2 + 1 : written[element] ? 0 : element);
    written[element] = true;
  }
  const auto a = fresh(kSide);
  return seconds_in_unsaved_step(
      [&] {
        tarn::forall(Domain(pattern.count), [=](Index k) {
          const Index element = pattern.element(k, kSide);
          if constexpr (kAdds) {
            a(element) += static_cast<double>(k % 2 + 1);
          } else {
            a(element) = static_cast<double>(element);
          }
        });
      },
      [&] {
        return tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return a(k); }) == expected;
      });
}

}  // namespace

int main(int count, char** words) try {
  const std::map<std::string, double (*)(Pattern)> parts{{"reads", reads},
                                                         {"results", results},
                                                         {"assignments", writes<false>},
                                                         {"increments", writes<true>}};
  const Index accesses = std::stoll(words[1]) * 1'000'000;
  reads({accesses / 10, kWindow});  // Starts the workers.
  for (int k = 2; k < count; ++k) {
    const auto part = parts.find(words[k]);
    if (part == parts.end())
      throw std::runtime_error("the parts are reads, results, assignments and increments");
    const double filled = part->second({accesses, kWindow});
    const double thin = part->second({accesses, kBlocks});
    std::printf("%s: %.2f s in well-filled parcels, %.2f s in thin ones (%.2f times)\n", words[k],
                filled, thin, thin / filled);
    std::fflush(stdout);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
