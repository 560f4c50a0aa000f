#include "caller/library/pause.hpp"

#include <random>
#include <thread>

#include "caller/library/runtime.hpp"

namespace tarn::library {
namespace {

using Kind = catalog::Pause::Kind;

constexpr std::string_view kWaitingForTurn = "waiting for a turn at an array";
constexpr Duration kBetweenRenewals = catalog::Pause::kLongest / 4;
constexpr Duration kBetweenQuestions = std::chrono::milliseconds(10);

std::uint64_t new_token() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

void ignore(const Result<catalog::Pause::Reply>& /*reply*/) {}

void keep(Scheduler& loop, store::Client& store, const catalog::Pause& pause,
          const std::weak_ptr<const void>& alive) {
  loop.after(kBetweenRenewals, [&loop, &store, pause, alive] {
    if (alive.expired()) return;
    store.pause(pause, ignore);
    keep(loop, store, pause, alive);
  });
}

bool is_behind(std::uint64_t token, ArrayId array) {
  return checked(kWaitingForTurn,
                 program(kWaitingForTurn)
                     .connection->ask<catalog::Pause::Reply>([&](store::Client& store, auto done) {
                       store.pause({token, {array}, Kind::kQuestion}, done);
                     }))
      .is_behind;
}

}  // namespace

Pause::Pause(const std::vector<catalog::ArrayInfo>& arrays, bool is_kept)
    : program_(program(kWaitingForTurn)), token_(new_token()) {
  catalog::Pause pause{.token = token_, .kind = is_kept ? Kind::kKept : Kind::kBrief};
  for (const catalog::ArrayInfo& array : arrays) pause.arrays.insert(array.id);
  const auto begin = [&](store::Client& store, auto done) {
    store.pause(pause, done);
    if (is_kept) keep(program_.connection->loop(), store, pause, alive_);
  };
  check(kWaitingForTurn, program_.connection->ask<catalog::Pause::Reply>(begin).status());
}

// It lapses anyway, so nothing waits for the answer.
Pause::~Pause() {
  static_cast<void>(program_.connection->ask([&](store::Client& store, const Done<>& done) {
    alive_.reset();
    store.pause({token_}, ignore);
    done(Nothing{});
  }));
}

bool Pause::has_lapsed() const {
  return std::chrono::steady_clock::now() - began_ > catalog::Pause::kLongest;
}

LongPause::LongPause(const catalog::ArrayInfo& array) : Pause({array}, /*is_kept=*/true) {
  while (is_behind(token(), array.id)) std::this_thread::sleep_for(kBetweenQuestions);
}

bool LongPause::is_taken(const catalog::ArrayInfo& array) { return is_behind(0, array.id); }

}  // namespace tarn::library
