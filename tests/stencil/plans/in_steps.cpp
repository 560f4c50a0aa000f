// Loops that run by their plans in steps, deferred or not. Nothing may show that they do.
#include <thread>

#include "twins.hpp"

namespace tarn::scenario {

std::vector<std::uint64_t> large_table;

namespace {

// Repeats whole steps until they have run by plans, and then once more.
void until_remembered(const std::function<void(int)>& steps, int line = __builtin_LINE()) {
  until_reported(" planned=", 8, steps, line);
  steps(0);
}

void stir_often(Words& a, int shift, int salt) {
  for (int k = 0; k < 5; ++k) stir(a, a, shift, salt + k);
}

void keep_the_state_of_each_call() {
  Words a("a", grid()), b("b", grid(7, 31), 2);
  for (const StepOptions& options : {StepOptions{}, StepOptions(deferred)}) {
    until_remembered([&](int salt) {
      step(options, [&] {
        for (const Index shift : {1, 40}) {
          global_shift = shift;
          for (int k = 0; k < 6; ++k) stir(b, a, 1 + k % 2 * 60, salt + k), stir(a, b, 2, k);
        }
        global_shift = 1;
      });
    });
  }
  expect(a.agrees() && b.agrees());
}

void come_before_all_else(const StepOptions& options) {
  Words a("a", grid());
  Twin<std::uint64_t, 1> rows("rows", Domain{kRows});
  const auto value = [array = a.array](Index y, Index x) { return array(y, x); };
  until_remembered([&](int salt) {
    step(options, [&] {
      stir_often(a, 1, salt);
      expect(a.array(0, 5) == a.values[5]);
      stir_often(a, 1, salt);
      a.array(0, 5) = a.values[5] = 77;
      stir_often(a, 1, salt);
      a.array(0, 6) += 3, a.values[6] += 3;
      stir_often(a, 1, salt);
      expect(reduce(grid(), max, value) == std::ranges::max(a.values));
      stir_often(a, 1, salt);
      expect(on(a.array(0, 7), [=] { return value(0, 7); }) == a.values[7]);
      stir_often(a, 1, salt);
      reduce(grid(), along(rows.array, 1), max, value);
      expect(rows.array(0) == std::ranges::max(std::span(a.values).first(kColumns)));
      stir_often(a, 1, salt);
      stencil(a.array, Stencil<2>(1, {Edge::wrap, Edge::wrap}), [](auto u) { return u(1, 0); });
      std::rotate(a.values.begin(), a.values.begin() + kColumns, a.values.end());
      stir_often(a, 1, salt);
      expect(a.agrees());
      stir_often(a, 1, salt);
      a.array.put({{0, 0}, {1, 2}}, std::vector<std::uint64_t>{a.values[0] = 1, a.values[1] = 2});
      stir_often(a, 1, salt);
    });
  });
  expect(a.agrees());
}

void come_before_a_wider_increment(const StepOptions& options) {
  Twin<float, 2> a("floats", grid());
  until_remembered([&](int) {
    step(options, [&] {
      for (int k = 0; k < 5; ++k) {
        forall(grid(), [a = a.array](Index y, Index x) { a(y, x) = 1 - a(y, x); });
        for (float& value : a.values) value = 1 - value;
      }
      a.array(0, 1) += 0.1, a.values[1] = static_cast<float>(a.values[1] + 0.1);
    });
  });
  expect(a.agrees());
}

void leave_errors_at_their_calls(const StepOptions& options) {
  Words a("a", grid());
  until_remembered([&](int salt) {
    step(options, [&] {
      stir_often(a, 1, salt);
      expect(fails_with("at index (0, 0)", "out of bounds", [&] {
        if (!options.is_deferred) return stir(a, a, -1, salt);
        Words failed = a;
        step(deferred, [&] {
          stir_often(failed, 1, salt);
          forall(grid(), [a = a.array](Index y, Index x) { a(y, x) = a(y, x - 1); });
          stir_often(failed, 1, salt);
        });
      }));
      stir_often(a, 1, salt);
      Words dropped = a;
      expect(fails_with("", "inner", [&] {
        step(options, [&] {
          stir_often(dropped, 1, salt);
          throw Error("inner");
        });
      }));
      stir_often(a, 1, salt);
    });
  });
  expect(a.agrees());
}

void overlap_saves(const StepOptions& options) {
  Words a("a", grid());
  until_remembered([&](int salt) {
    for (int k = 0; k < 4; ++k) step_async(options, [&] { stir_often(a, 1, salt); });
    expect(a.agrees());
  });
}

void conflict_only_over_what_they_read(const StepOptions& options) {
  Words a("a", grid()), b("b", grid(), 2);
  const auto conflicts_over = [&](const Words& changed) {
    try {
      step(options, [&] {
        for (int k = 0; k < 4; ++k) stir(b, a, 1, k), stir(b, b, 1, k);
        std::thread([&] { changed.array(50, 50) += 1; }).join();
      });
    } catch (const Conflict&) {
      return true;
    }
    return false;
  };
  until_remembered([&](int) { expect(conflicts_over(a) && !conflicts_over(b)); });
}

[[maybe_unused]] void fail_at_the_call_by_a_crash() {
  const Words a("a", grid()), out("out", grid());
  const auto divide_often = [&] {
    for (int k = 0; k < 5; ++k)
      forall(grid(), [out = out.array, a = a.array](Index y, Index x) {
        out(y, x) = ~0UL / a((y + 1) % kRows, x);
      });
  };
  until_remembered([&](int) { step(deferred, divide_often); });
  expect(fails_with("at index (32, 48)", "crashed", [&] {
    step(deferred, [&] {
      divide_often();
      a.array(70, 20) = a.array(33, 48) = 0;
      divide_often();
      expect(fails_with("at index (32, 48)", "crashed", [&] { out.array.get(); }));
    });
  }));
  expect(a.agrees());
  until_remembered([&](int) { step(divide_often); });
  step([&] {
    divide_often();
    a.array(70, 20) = a.array(33, 48) = 0;
    expect(fails_with("at index (32, 48)", "crashed", divide_often));
  });
  expect(a.array(33, 48) == 0);
  expect(fails_with("at index (32, 48)", "crashed", [&] {
    step(deferred, [&] {
      a.array(70, 20) = 1;
      divide_often();
    });
  }));
  expect(a.array(70, 20) == 0);
}

// It is left out of captures until a body needs it.
void send_a_table_that_is_needed_late() {
  Words a("a", grid());
  large_table.assign(1 << 18, 9);
  step([&] {
    for (int k = 0; k < 3 * kEnough; ++k) {
      if (k == 3 * kEnough - 1) a.array(0, 3) = 0;
      forall(grid(), [a = a.array](Index y, Index x) {
        const std::uint64_t value = a(y, x);
        a(y, x) = value == 0 ? large_table[100'000 + x] : value;
      });
    }
    std::ranges::fill(large_table, 8);
  });
  a.values[3] = 9;
  expect(a.agrees());
}

}  // namespace

void repeat_in_steps() {
  keep_the_state_of_each_call();
  for (const StepOptions& options : {StepOptions{}, StepOptions(deferred)}) {
    come_before_all_else(options);
    come_before_a_wider_increment(options);
    leave_errors_at_their_calls(options);
    overlap_saves(options);
    conflict_only_over_what_they_read(options);
  }
#if defined(__x86_64__) && !RUNTIME_IS_SANITIZED
  fail_at_the_call_by_a_crash();
#endif
  send_a_table_that_is_needed_late();
}

}  // namespace tarn::scenario
