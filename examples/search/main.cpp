// Finds the past day whose weather is most like today's, with `on` calls that have large arguments.
// For each call, the runtime either sends today's map to that day's data, or fetches the data.

#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>

int main() {
  using tarn::Index;
  constexpr Index kDays = 40;
  constexpr Index kCells = 50'000;
  const auto weather = [](double day, Index cell) { return std::sin(0.1 * day + 0.001 * cell); };

  tarn::remove("archive");
  const auto days = tarn::Domain(kDays, kCells).distributed(tarn::Distribution::block, {1, kCells});
  const auto archive = tarn::create<double>("archive", days);
  tarn::forall(days, [=](Index day, Index cell) { archive(day, cell) = weather(day, cell); });

  std::vector<double> today(kCells);  // 400 kB. A vector travels as an argument, not as a capture.
  for (Index cell = 0; cell < kCells; ++cell) today[cell] = weather(17.2, cell);

  std::vector<double> distances(kDays);
  for (Index day = 0; day < kDays; ++day) {
    const auto distance = [=](const std::vector<double>& map) {
      double squares = 0;
      for (Index cell = 0; cell < kCells; ++cell) {
        const double difference = archive(day, cell) - map[cell];
        squares += difference * difference;
      }
      return std::sqrt(squares / kCells);
    };
    distances[day] = tarn::on(archive(day, 0), distance, today);
  }
  const auto nearest = std::ranges::min_element(distances);
  std::printf("day %ld is nearest, at %.6f\n", nearest - distances.begin(), *nearest);
}
