// The stages of a model that repeat a few loops, often enough for them to run by plans.
#include "faults/caller/model.hpp"

namespace tarn::faults {
namespace {

constexpr Index kWidth = Shape::kWidth;

// Indices depend on the shift, so each has plans of its own. Only values depend on the rate.
struct Tick {
  Index rows = 0;
  Index shift = 0;
  double rate = 0;
};

void each_tick(Shape shape, Value salt, const auto& advance) {
  for (Index tick = 0, ticks = 10 + pick(salt, 50); tick < ticks; ++tick) {
    const Index shift = pick(hash(salt, tick / 16), 4) == 0 ? 70 : 1;
    advance(Tick{shape.rows, shift, 0x1p-8 * static_cast<double>(pick(hash(salt, tick), 64))});
  }
}

void each_point(Shape shape, const auto& body) {
  for (Index y = 0; y < shape.rows; ++y) {
    for (Index x = 0; x < kWidth; ++x) body(y, x);
  }
}

// It needs halos. Any element that is out of date, or written twice, changes all later ones.
std::int64_t stirred(const auto& hits, Tick tick, Index y, Index x) {
  const std::int64_t above = hits((y + tick.rows - 1) % tick.rows, (x + tick.shift) % kWidth);
  const std::int64_t below = hits(std::min(y + 1, tick.rows - 1), x);
  return (3 * std::int64_t(hits(y, x)) + (above ^ below >> 3) + x + y) & 0xfffff;
}

// Its arrays have other layouts, so it needs copies of blocks that change and of some that don't.
double warming(const auto& hits, const auto& means, const auto& field, Tick tick, Index y,
               Index x) {
  const double forced = 0x1p-20 * static_cast<double>(std::int64_t(hits(y, x)));
  const double nearby = 0.75 * double(means(y, x)) + 0.25 * double(means(y, (x + 1) % kWidth));
  return tick.rate * (forced + double(field(0, y, x)) - nearby);
}

Value weight_at(const auto& means, Tick tick, Index y, Index x) {
  return bits_of(means((y + tick.shift) % tick.rows, x)) * static_cast<Value>(2 * x + 1);
}

// Each tick's rate says what else the program does in it.
enum class Pause : std::uint8_t { kReduces, kReads, kWrites };
Pause pause_in(Tick tick) { return static_cast<Pause>(static_cast<int>(tick.rate * 64)); }

Value step_on(const Model& model, Value salt) {
  Value digest = 0;
  const auto advance = [&, hits = model.hits, means = model.means, field = model.field](Tick tick) {
    forall(hits.domain(), [=](Index y, Index x) { hits(y, x) = stirred(hits, tick, y, x); });
    forall(means.domain(),
           [=](Index y, Index x) { means(y, x) += warming(hits, means, field, tick, y, x); });
    const auto weight = [=](Index y, Index x) { return weight_at(means, tick, y, x); };
    if (pause_in(tick) == Pause::kReduces) digest += reduce(means.domain(), sum, weight);
    if (pause_in(tick) == Pause::kReads) digest += std::int64_t(hits(1, 2));
    if (pause_in(tick) == Pause::kWrites) hits(tick.shift, 3) = 5;
    digest = scrambled(digest);
  };
  step([&] { each_tick(model.shape, salt, advance); });
  return digest;
}

Value expect_step_on(Mirror& mirror, Value salt) {
  Value digest = 0;
  each_tick(mirror.shape, salt, [&](Tick tick) {
    each_point(mirror.shape, [&, old = mirror.hits](Index y, Index x) {
      mirror.hits(y, x) = stirred(old, tick, y, x);
    });
    each_point(mirror.shape, [&, old = mirror.means](Index y, Index x) {
      mirror.means(y, x) += warming(mirror.hits, old, mirror.field, tick, y, x);
    });
    if (pause_in(tick) == Pause::kReduces)
      each_point(mirror.shape, [&](auto... at) { digest += weight_at(mirror.means, tick, at...); });
    if (pause_in(tick) == Pause::kReads) digest += mirror.hits(1, 2);
    if (pause_in(tick) == Pause::kWrites) mirror.hits(tick.shift, 3) = 5;
    digest = scrambled(digest);
  });
  return digest;
}

constexpr std::array kSteppingStages{Stage{"time steps", step_on, expect_step_on, false}};

}  // namespace

std::span<const Stage> stepping_stages() { return kSteppingStages; }

}  // namespace tarn::faults
