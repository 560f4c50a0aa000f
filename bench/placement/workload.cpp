#include "workload.hpp"

#include <chrono>
#include <numeric>
#include <stdexcept>

namespace placement {
namespace {

using nightly::kLevels;
using nightly::kTile;
using nightly::Point;
using nightly::Size;
using Field = tarn::Array<Word, 3>;

// A body's work is a chain of these steps, each of about 1.25 ns. Many steps amount to one, so
// checking is quick.
struct Step {
  Word times = 6364136223846793005;
  Word plus = 1442695040888963407;

  Word operator()(Word value) const { return value * times + plus; }
};

Index steps_in(Index body_ns) { return body_ns * 4 / 5; }

Word work(Word value, Index body_ns) {
  for (Index k = steps_in(body_ns); k > 0; --k) {
    value = Step{}(value);
    asm volatile("" : "+r"(value));
  }
  return value;
}

Word work_quickly(Word value, Index body_ns) {
  Step power;
  for (Index left = steps_in(body_ns); left > 0; left /= 2) {
    if (left % 2 == 1) value = power(value);
    power = {power.times * power.times, power(power.plus)};
  }
  return value;
}

Point point_of(const Size& size, Index k, bool skewed) {
  if (skewed) return nightly::position(size, nightly::kColumn, 0, k);
  const Word bits = nightly::draw(size, nightly::kColumn, 0, k);
  return {Index(bits % kLevels), Index((bits >> 8) % size.lat), Index((bits >> 36) % size.lon)};
}

// Adds up elements of the tile that holds `p`.
template <class Read>
Word footprint(Point p, Index reads, Index passes, const Read& at) {
  Word sum = 0;
  for (Index pass = 0; pass < passes; ++pass)
    for (Index k = 0; k < reads; ++k)
      sum += at(p.level ^ (k / (kTile * kTile)), p.y ^ (k / kTile % kTile), p.x ^ (k % kTile));
  return sum;
}

// Each instantiation is a call site of its own.
template <int kSite>
Word call(const Field& field, const Size& size, Index k, const Shape& shape) {
  const Point p = point_of(size, k, shape.skewed);
  const auto body = [field, p, reads = shape.reads, passes = shape.passes,
                     ns = shape.body_ns](const std::vector<Word>& words) {
    return work(std::reduce(words.begin(), words.end(), footprint(p, reads, passes, field)), ns);
  };
  return tarn::on(field(p.level, p.y, p.x), body,
                  std::vector<Word>(shape.argument_bytes / sizeof(Word), k));
}

Word expected(const Size& size, Index k, const Shape& shape) {
  const auto at = [&](Index level, Index y, Index x) { return nightly::flat(size, {level, y, x}); };
  return work_quickly(
      footprint(point_of(size, k, shape.skewed), shape.reads, 1, at) * shape.passes +
          shape.argument_bytes / sizeof(Word) * k,
      shape.body_ns);
}

Shape shape_in_mix(Index k) {
  constexpr Index kLargeArguments = 64 << 10;
  constexpr Index kLargeFootprint = 8192;
  switch (k % 4) {
    case 0:
      return {.argument_bytes = kLargeArguments, .body_ns = 1000};
    case 1:
      return {.reads = kLargeFootprint, .body_ns = 1000};
    case 2:
      return {.reads = kLevels, .body_ns = 50'000, .skewed = true};
    default:
      const int shift = static_cast<int>(nightly::mix(k) % 14);
      return {
          .argument_bytes = kLargeArguments >> shift, .reads = Index{1} << shift, .body_ns = 1000};
  }
}

// Two reads, of which the second lies near the first and depends on it, as in the nightly run.
template <class Read>
[[gnu::always_inline]] inline Word look_up(const Size& size, Index k, bool skewed, const Read& at) {
  const Point p = point_of(size, k, skewed);
  const Word first = at(p.level, p.y, p.x);
  const Point q = nightly::upstream(size, p, std::bit_cast<double>(first));
  return first + at(q.level, q.y, q.x);
}

// An iteration that holds one can't be abandoned, so it is suspended and fetches its values.
struct Guard {
  ~Guard() { asm volatile("" ::: "memory"); }
};

void require(bool right) {
  if (!right) throw std::runtime_error("an answer was wrong");
}

template <class Work>
double seconds_of(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

template <int Rank>
tarn::Array<Word, Rank> fresh(const char* name, const tarn::Domain<Rank>& domain) {
  tarn::remove(name);
  return tarn::create<Word>(name, domain);
}

// Times `results(k) = answer(k)`, without its save.
template <class Answer, class Expected>
double time_loop(Index count, Answer answer, Expected right_answer) {
  const auto results =
      fresh("placement/results",
            tarn::Domain{count}.distributed(tarn::Distribution::block,
                                            {std::clamp<Index>(count / 1024, 1, 1 << 17)}));
  double seconds = 0;
  tarn::step([&] {
    seconds = seconds_of([&] {
      tarn::step([&] { tarn::forall(results.domain(), [=](Index k) { results(k) = answer(k); }); });
    });
  });
  require(tarn::reduce(results.domain(), tarn::sum, [=](Index k) {
            return Index{Word{results(k)} == right_answer(k)};
          }) == count);
  return seconds;
}

}  // namespace

Workload::Workload() {
  const std::string name = "placement/field";
  const Size size = size_;
  const Field field = field_ =
      tarn::list(name).empty() ? tarn::create<Word>(name, tarn::Domain{kLevels, size.lat, size.lon})
                               : tarn::open<Word, 3>(name);
  if (tarn::reduce(field.domain(), tarn::max,
                   [=](Index level, Index y, Index x) { return Word{field(level, y, x)}; }) > 0)
    return;
  tarn::forall(field.domain(), [=](Index level, Index y, Index x) {
    field(level, y, x) = nightly::flat(size, {level, y, x});
  });
}

double Workload::calls(Index count, const Shape& shape) const {
  return time_loop(
      count,
      [field = field_, size = size_, shape](Index k) { return call<0>(field, size, k, shape); },
      [size = size_, shape](Index k) { return expected(size, k, shape); });
}

double Workload::mix(Index count) const {
  return time_loop(
      count,
      [field = field_, size = size_](Index k) {
        constexpr std::array kSites{call<1>, call<2>, call<3>, call<4>};
        return kSites[k % 4](field, size, k, shape_in_mix(k));
      },
      [size = size_](Index k) { return expected(size, k, shape_in_mix(k)); });
}

double Workload::writes(Index count, bool skewed) const {
  constexpr Index kIterationsPerCall = 8;
  const auto sums = fresh("placement/sums", tarn::Domain{size_.lat, size_.lon});
  const double seconds = seconds_of([&] {
    tarn::forall(tarn::Domain{count}, [sums, size = size_, skewed](Index k) {
      const Point p = point_of(size, k, skewed);
      sums(p.y, p.x) += 1;
      if (k % kIterationsPerCall == 0) tarn::on(sums(p.y, p.x), [=] { sums(p.y, p.x) += k; });
    });
  });
  const auto weight = [](Index y, Index x) { return nightly::mix(y << 32 | x); };
  require(tarn::reduce(sums.domain(), tarn::sum,
                       [=](Index y, Index x) { return Word{sums(y, x)} * weight(y, x); }) ==
          tarn::reduce(tarn::Domain{count}, tarn::sum, [weight, size = size_, skewed](Index k) {
            const Point p = point_of(size, k, skewed);
            return (1 + (k % kIterationsPerCall == 0 ? k : 0)) * weight(p.y, p.x);
          }));
  return seconds;
}

double Workload::scattered_reads(Index count) const {
  return time_loop(
      count,
      [field = field_, size = size_](Index k) {
        const Point p = point_of(size, k, false);
        return Word{field(p.level, p.y, p.x)};
      },
      [size = size_](Index k) { return expected(size, k, {}); });
}

double Workload::lookups(Index count, bool skewed, Lookups form) const {
  const auto value = [field = field_, size = size_, skewed](Index k) {
    return look_up(size, k, skewed, field);
  };
  const tarn::Domain domain{count};
  Word sum = 0;
  const double seconds = seconds_of([&] {
    if (form == Lookups::kShipped) sum = tarn::reduce(domain, tarn::sum, value);
    if (form == Lookups::kInOrder)
      sum = tarn::reduce(
          domain, [](Word a, Word b) { return a + b; }, value);
    if (form == Lookups::kSuspended) {
      sum = tarn::reduce(domain, tarn::sum, [value](Index k) {
        const Guard guard;
        return value(k);
      });
    }
  });
  require(sum == tarn::reduce(domain, tarn::sum, [size = size_, skewed](Index k) {
            return look_up(size, k, skewed, [&](Index level, Index y, Index x) {
              return Word(nightly::flat(size, {level, y, x}));
            });
          }));
  return seconds;
}

double Workload::plain_loop(Index count, Index body_ns) const {
  return time_loop(
      count, [=](Index k) { return work(k, body_ns); },
      [=](Index k) { return work_quickly(k, body_ns); });
}

double Workload::single_call(Index k, const Shape& shape) const {
  Word answer = 0;
  const double seconds = seconds_of([&] { answer = call<5>(field_, size_, k, shape); });
  require(answer == expected(size_, k, shape));
  return seconds;
}

void Workload::reduce_calls(Index count, const Shape& shape) const {
  const auto domain = tarn::Domain{count}.distributed(tarn::Distribution::block,
                                                      {std::max<Index>(count / 1024, 1)});
  require(tarn::reduce(domain, tarn::sum, [field = field_, size = size_, shape](Index k) {
            return Index{call<6>(field, size, k, shape) == expected(size, k, shape)};
          }) == count);
}

}  // namespace placement
