// A repeated loop runs by a plan. That may change no answer and no error, whatever changes between
// its launches. This is a plain program, as GoogleTest's globals lead to memory that keeps
// changing, which leaves every plan out of date.
//
// usage: TARN_REPORT=2 stencil-plans [steps | STOP_FILE]
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "twins.hpp"

namespace tarn::scenario {

namespace {

void until_planned(const std::function<void(int)>& launch, int line = __builtin_LINE()) {
  until_reported(" planned=", kEnough, launch, line);
}

void follow_a_capture() {
  Words a("a", grid());
  for (const int shift : {1, 50, 1})
    step([&] { until_planned([&](int salt) { stir(a, a, shift, salt); }); });
  expect(a.agrees());
}

void follow_a_global() {
  Words a("a", grid());
  for (const Index shift : {1, 40, 1}) {
    global_shift = shift;
    step([&] { until_planned([&](int salt) { stir(a, a, 2, salt); }); });
  }
  expect(a.agrees());
}

void follow_arrays_that_are_swapped() {
  Words a("a", grid()), b("b", grid(), 2), other("other", grid(7, 31), 3);
  until_planned([&](int salt) { stir(b, a, 3, salt), stir(a, b, 3, salt); });
  until_planned([&](int salt) { stir(b, other, 3, salt); });
  expect(a.agrees());
  expect(b.agrees());
}

// A group has so many blocks that, with a node down, they are shared among several homes.
void follow_homes() {
  for (const Index rows : {1, 2, 3}) {
    Words a("a", grid(rows, 13));
    step([&] { until_planned([&](int salt) { stir(a, a, 1, salt); }); });
    expect(a.agrees());
  }
}

void follow_a_length() {
  Words a("a", Domain{kRows, kColumns}.growing());
  step([&] { until_planned([&](int salt) { stir(a, a, 4, salt); }); });
  a.array = extend<std::uint64_t, 2>("a", 5, [](const auto&, Index) {});
  a.values.resize((kRows + 5) * kColumns);
  step([&] { until_planned([&](int salt) { stir(a, a, 4, salt); }); });
  expect(a.agrees());
}

void leave_an_index_out_of_bounds_its_error() {
  Words a("a", grid());
  until_planned([&](int salt) { stir(a, a, 5, salt); });
  for (int k = 0; k < kEnough; ++k)
    expect(fails_with("at index (0, 0)", "(0, -1) is out of bounds", [&] { stir(a, a, -1, k); }));
  expect(a.agrees());
}

// Only its halos and copies tell that a worker has read these blocks.
void report_what_they_read() {
  const Words far("far", grid());
  const auto out =
      create<std::uint64_t>("copied", Domain{16, 48}.distributed(Distribution::block, {16, 48}));
  for (Index first = 0; first < 80; first += 16) {
    const auto copy = [&, rows = first % 32 == 0 ? 16 : 2](int) {
      forall(out.domain(),
             [=, a = far.array](Index y, Index x) { out(y, x) = a(first + y % rows, x); });
    };
    until_planned(copy);
    try {
      step([&] {
        copy(0);
        std::thread([&] { far.array(first, 0) += 1; }).join();
      });
    } catch (const Conflict&) {
      continue;
    }
    expect(false);
  }
}

void follow_a_vector_and_reduce_and_add() {
  Twin<float, 2> a("a", grid());
  const Twin<std::uint8_t, 1> weights(
      "weights", Domain{kRows}.distributed(Distribution::block_cyclic, {16}), 2);
  for (const Index distance : {1, 2}) {
    until_planned([&](int) {
      const auto found = reduce(
          grid(), sum,
          [a = a.array, w = weights.array](Index y, Index x,
                                           const std::vector<Index>& by) -> Index {
            if (x < by[0]) return y;
            const float left = a(y, x - by[0]);
            a(y, x) += left / 64;
            const Index weight = w(y);
            return left > 700 ? weight * x : 0;
          },
          std::vector{distance});
      Index expected = 0;
      for (Index k = kRows * kColumns - 1; k >= 0; --k) {
        const Index y = k / kColumns, x = k % kColumns;
        if (x >= distance) a.values[k] += a.values[k - distance] / 64;
        expected += x < distance ? y : a.values[k - distance] > 700 ? weights.values[y] * x : 0;
      }
      expect(found == expected);
    });
  }
  expect(a.agrees());
}

// Only x86-64 traps at a division by zero.
void leave_a_crash_its_index() {
  const Words a("a", grid());
  const auto out = create<std::uint64_t>("quotients", grid());
  const auto divide = [&](int) {
    forall(grid(),
           [=, a = a.array](Index y, Index x) { out(y, x) = ~0UL / a(y, (x + 1) % kColumns); });
  };
  until_planned(divide);
  a.array(70, 20) = a.array(33, 48) = 0;
  expect(fails_with("at index (33, 47)", "crashed", [&] { divide(0); }));
}

// It stirs until the file exists, and then twice more.
void stir_until(const char* stop) {
  Words a("a", grid());
  for (int left = 2, rounds = 0; left > 0; left -= access(stop, F_OK) == 0 ? 1 : 0) {
    std::printf("round %d\n", rounds++);
    std::fflush(stdout);
    step([&] {
      until_planned([&](int salt) { stir(a, a, 1, salt); });
      for (int k = 0; k < kEnough; ++k) stir(a, a, 1, k);
      step(deferred, [&] {
        for (int k = 0; k < kEnough; ++k) stir(a, a, 1, k);
      });
    });
  }
  expect(a.agrees());
}

void change_everything() {
  follow_a_capture();
  follow_a_global();
  follow_arrays_that_are_swapped();
  follow_a_length();
  leave_an_index_out_of_bounds_its_error();
  report_what_they_read();
  follow_a_vector_and_reduce_and_add();
  follow_homes();
#if defined(__x86_64__) && !RUNTIME_IS_SANITIZED
  leave_a_crash_its_index();
#endif
}

}  // namespace
}  // namespace tarn::scenario

int main(int count, char** arguments) {
  dup2(memfd_create("report", 0), STDERR_FILENO);
  try {
    if (count == 1) {
      tarn::scenario::change_everything();
    } else if (arguments[1] == std::string_view("steps")) {
      tarn::scenario::repeat_in_steps();
    } else {
      tarn::scenario::stir_until(arguments[1]);
    }
  } catch (const std::exception& error) {
    std::puts(error.what());
    return 1;
  }
  std::puts("[       OK ]");
}
