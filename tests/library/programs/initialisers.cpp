// Runs bodies whose changes to statics must count once, and prints what main sees.
#include <cfenv>
#include <cstdio>
#include <map>
#include <string_view>
#include <tarn/tarn.hpp>
#include <thread>

using tarn::Index;

namespace {

constexpr Index kSize = 5000;
const auto kLine = tarn::Domain{kSize}.distributed(tarn::Distribution::block_cyclic, {50});

[[gnu::noipa]] Index unknown(Index value) { return value; }

// Only the initialiser reads `level`, and another thread then writes it.
template <class Loop>
void read_in_step(Loop loop) {
  const auto level = tarn::create<Index>("level", kLine);
  const auto out = tarn::create<Index>("out", kLine);
  try {
    tarn::step([&] {
      loop(out, [=] {
        static const Index kDatum = level(kSize - 1);
        return kDatum + 1;
      });
      std::thread([&] { level(kSize - 1) += 10; }).join();
    });
    std::puts("saved");
  } catch (const tarn::Conflict&) {
    std::puts("conflict");
  } catch (const tarn::VariablesChanged& error) {
    try {
      error.rethrow_nested();
    } catch (const tarn::Conflict&) {
      std::puts("conflict, after changes");
    }
  }
}

void read_in_forall() {
  read_in_step(
      [](auto out, auto value) { tarn::forall(kLine, [=](Index i) { out(i) = value(); }); });
}

void read_in_call() {
  read_in_step([](auto out, auto value) { tarn::on(out(0), [=] { out(0) = value(); }); });
}

void read_along() {
  read_in_step([](auto out, auto value) {
    tarn::reduce(tarn::Domain{3, kSize}, tarn::along(out, 0), tarn::sum,
                 [=](Index, Index) { return value(); });
  });
}

// True only for the first call.
template <int kNumber>
bool is_first() {
  bool first = false;
  [[maybe_unused]] static const bool kDone = std::exchange(first, unknown(1) != 0);
  return first;
}

void local_variables() {
  const auto out = tarn::create<Index>("out", kLine);
  const auto sum = [=] {
    return tarn::reduce(kLine, tarn::sum, [=](Index i) { return i * out(i); });
  };
  tarn::forall(kLine, [=](Index i) { out(i) = i >= 70 && is_first<0>(); });
  std::printf("%ld ", sum());
  std::printf("%ld ", tarn::reduce(kLine, tarn::sum,
                                   [](Index i) { return i >= 80 && is_first<1>() ? i : 0; }));
  tarn::reduce(tarn::Domain{3, kSize}, tarn::along(out, 0), tarn::sum,
               [](Index, Index i) -> Index { return i >= 90 && is_first<2>(); });
  std::printf("%ld ", sum());
  tarn::stencil(out, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 3),
                [](auto u) { return u(0) + (u(0) > 0 && is_first<3>()); });
  std::printf("%ld ", sum());
  std::printf("%d\n", tarn::on(out(0), [] { return is_first<4>(); }));
}

void other_effects() {
  const auto out = tarn::create<Index>("out", kLine);
  for (int loop = 0; loop < 2; ++loop) {
    tarn::forall(kLine, [=](Index i) {
      if (i < 100) return;
      [[maybe_unused]] static const int kCounted = (out(7) += i, 0);
    });
  }
  tarn::forall(kLine, [](Index i) {
    if (i < 200) return;
    [[maybe_unused]] static const int kWarned = std::printf("warned at %ld, ", i);
  });
  tarn::forall(kLine,
               [](Index) { [[maybe_unused]] static const int kSet = std::fesetround(FE_UPWARD); });
  std::printf("%ld %d\n", +out(7), std::fegetround() == FE_UPWARD);
}

Index updates = 0;
std::vector<Index> firsts;

void failures() {
  const auto out = tarn::create<Index>("out", kLine);
  const auto value = [](Index given) {
    static const Index kFirst = given;
    return kFirst;
  };
  const auto count_sweeps = [](auto u) {
    if (u(0) == 3) throw std::runtime_error("stop");
    if (updates++ % kSize == 0) firsts.push_back(u(0));
    return u(0) + 1;
  };
  try {
    tarn::forall(kLine, [=](Index i) { out(i + 1) = value(5); });
  } catch (const tarn::Error&) {
    std::printf("%ld ", value(6));
  }
  for (const Index sweeps : {4, 3}) {
    try {
      tarn::stencil(out, tarn::Stencil<1>(1, {tarn::Edge::wrap}, sweeps), count_sweeps);
    } catch (const tarn::Error&) {
    }
    std::printf("%ld %ld %zu ", +out(0), updates, firsts.size());
  }
  std::printf("%ld\n", firsts.at(0) + 10 * firsts.at(1) + 100 * firsts.at(2));
}

void threads() {
  const auto work = [] {
    for (int loop = 0; loop < 20; ++loop)
      tarn::forall(tarn::Domain{10}, [](Index i) { firsts.push_back(i), ++updates; });
  };
  std::thread other(work);
  work();
  other.join();
  std::printf("%ld %zu\n", updates, firsts.size());
}

struct Farewell {
  std::vector<Index> numbers;
  ~Farewell() { std::printf("%ld\n", numbers.at(0)); }
};

void destructors() {
  tarn::forall(kLine, [](Index i) { static const Farewell kConstant{{i + 4}}; });
  std::printf("last: ");
}

void constant_in_operator() {
  const auto add = [](Index a, Index b) {
    static const Index kOne = unknown(1);
    return a + kOne * b;
  };
  std::printf("%ld\n", tarn::reduce(kLine, add, [](Index) { return Index{1}; }));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string_view, void (*)()> scenarios{
      {"read_in_forall", read_in_forall},
      {"read_in_call", read_in_call},
      {"read_along", read_along},
      {"local_variables", local_variables},
      {"other_effects", other_effects},
      {"failures", failures},
      {"threads", threads},
      {"destructors", destructors},
      {"constant_in_operator", constant_in_operator}};
  scenarios.at(arguments[1])();
}
