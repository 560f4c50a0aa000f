#include <unistd.h>

#include "harness.hpp"

namespace {

constexpr int kSteps = 2, kLoopsInStep = 4;
using Dice = std::mt19937_64;

template <class T>
T pick(Dice& dice, std::initializer_list<T> choices) {
  return choices.begin()[dice() % choices.size()];
}

std::vector<std::string> made;

template <class T, int Rank>
struct Pair {
  Pair(const tarn::Domain<Rank>& domain, Dice& dice) : array(filled(domain, dice)), plain(array) {}

  static tarn::Array<T, Rank> filled(const tarn::Domain<Rank>& domain, Dice& dice) {
    made.push_back(std::to_string(getpid()) + "/" + std::to_string(made.size()));
    const auto array = tarn::create<T>(made.back(), domain);
    std::vector<T> values(domain.size());
    for (T& value : values) value = static_cast<T>(dice() % 200);
    array.put(values);
    return array;
  }

  tarn::Array<T, Rank> array;
  Plain<T, Rank> plain;
};

template <int Rank>
struct Arrays {
  Arrays(const tarn::Domain<Rank>& domain, Dice dice)
      : words{{{domain, dice}, {domain, dice}, {domain, dice}}},
        real(domain, dice),
        small(domain, dice) {}

  void each(auto visit) {
    visit(words[0]), visit(words[1]), visit(words[2]), visit(real), visit(small);
  }

  // Any that differs is mended, so that later bodies are not blamed.
  bool agree() {
    bool are_same = true;
    each([&]<class T>(Pair<T, Rank>& pair) {
      if (pair.array.get() != pair.plain.values()) are_same = false, pair.plain = Plain(pair.array);
    });
    return are_same;
  }

  std::array<Pair<Word, Rank>, 3> words;
  Pair<double, Rank> real;
  Pair<std::uint8_t, Rank> small;
};

template <int Rank>
Arrays<Rank>& arrays_for(Dice& dice) {
  const auto make = [](tarn::Point<4> extents, tarn::Point<4> block) {
    return Arrays<Rank>(
        tarn::Domain<Rank>(tarn::detail::narrow<Rank>(extents))
            .distributed(tarn::Distribution::block, tarn::detail::narrow<Rank>(block)),
        Dice(Rank));
  };
  static std::array all{make({1, 2, 5, Rank == 1 ? 2500 : 67}, {1, 1, 2, 32}),
                        make({1, 3, 3, 256}, {1, 2, 3, 100})};
  return all.at(dice() % all.size());
}

template <int Rank>
Numbers numbers_for(const tarn::Point<Rank>& extents, Dice& dice) {
  const Index n = extents.back();
  const auto offset = [&] {
    return pick<Index>(dice, {0, 1, -1, 2, -3, 9, 30, -40, n / 2, n, -n});
  };
  const auto near = [&] {
    const Word power = pick<Word>(dice, {0, 0, 1UL << 31, 1UL << 32, 1UL << 59, 1UL << 63});
    return std::max<Word>(power + pick<Index>(dice, {-3, -40, -n / 2, 1, 70}), 1);
  };
  return {n,
          extents[Rank > 1 ? Rank - 2 : 0],
          offset(),
          offset(),
          pick<Index>(dice, {1, 3, 20, 50, 64, 300, n, n, n - 1, -7, -100}),
          near(),
          near(),
          static_cast<int>(offset()),
          dice() % 2 == 0};
}

// Gives the loop's sum, or how its error must begin.
template <int Rank>
std::string plain_loop(const Subject<Rank>& subject, Arrays<Rank>& arrays,
                       const Given<PlainHandle, Rank>& given, const tarn::Point<Rank>& extents) {
  const tarn::detail::Lattice all{.count = tarn::detail::widen<Rank>(extents, 1)};
  Word sum = 0;
  std::string error;
  for (Index position = 0; position < all.size() && error.empty(); ++position) {
    const tarn::Point<Rank> index = tarn::detail::narrow<Rank>(all.at(position));
    try {
      sum += subject.plainly(given, index);
      arrays.each([](auto& pair) { pair.plain.end_iteration(); });
    } catch (BadIndex) {
      for (const Index at : index)
        error += (error.empty() ? "at index (" : ", ") + std::to_string(at);
      error += "), index";
    }
  }
  arrays.each([&](auto& pair) { pair.plain.end_loop(!error.empty()); });
  return error.empty() ? std::to_string(sum) : error;
}

template <int Rank>
std::string compare_loop(const Subject<Rank>& subject, Arrays<Rank>& arrays, Dice& dice) {
  tarn::Point<Rank> extents = arrays.real.array.domain().extents();
  const Numbers numbers = numbers_for<Rank>(extents, dice);
  if (dice() % 6 == 0) extents[dice() % Rank] -= 1;
  auto &in = arrays.words[dice() % 4 == 0 ? 1 : 0], &own = arrays.words[1],
       &far = arrays.words[dice() % 10 == 0 ? 1 : 2];
  const std::string wanted = plain_loop<Rank>(subject, arrays,
                                              {{&in.plain},
                                               {&own.plain},
                                               {&far.plain},
                                               {&arrays.real.plain},
                                               {&arrays.small.plain},
                                               numbers},
                                              extents);
  std::string got;
  try {
    got = std::to_string(subject.on_arrays(
        {in.array, own.array, far.array, arrays.real.array, arrays.small.array, numbers},
        tarn::Domain<Rank>(extents)));
  } catch (const tarn::Error& error) {
    got = error.what();
  }
  const bool is_right = wanted.starts_with("at") ? got.find(wanted) != got.npos : got == wanted;
  return is_right ? "" : "gave " + got + " for " + wanted;
}

template <int Rank>
std::string compare_step(const Subject<Rank>& subject, Dice& dice) {
  Arrays<Rank>& arrays = arrays_for<Rank>(dice);
  std::string wrong;
  // A row has an interior only once its arrays have been read whole.
  const bool looks_first = dice() % 4 != 0;
  tarn::step([&] {
    for (int k = 0; k < kLoopsInStep && wrong.empty(); ++k) {
      if (looks_first && !arrays.agree()) wrong = "left other values in its step";
      wrong += compare_loop(subject, arrays, dice);
    }
  });
  return arrays.agree() ? wrong : wrong + " saved other values";
}

}  // namespace

template <int Rank>
void check(unsigned seed, const Subject<Rank>& subject, bool is_pure) {
  Dice dice(seed);
  std::string wrong;
  if (subject.is_pure() != is_pure) wrong = is_pure ? "was found impure" : "was found pure";
  for (int k = 0; is_pure && k < kSteps && wrong.empty(); ++k) wrong = compare_step(subject, dice);
  std::printf("%u %s\n", seed, wrong.empty() ? "right" : wrong.c_str());
  std::fflush(stdout);
}

template void check<1>(unsigned, const Subject<1>&, bool);
template void check<2>(unsigned, const Subject<2>&, bool);
template void check<3>(unsigned, const Subject<3>&, bool);

int main() {
  check_all();
  for (const std::string& name : made) tarn::remove(name);
}
