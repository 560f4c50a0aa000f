// Measures work on data that is larger than the nodes' memory.
#include <CLI/CLI.hpp>
#include <list>
#include <thread>

#include "bench.hpp"
#include "support/samples.hpp"

namespace tarn::testing {
namespace {

constexpr Index kSweeps = 20;

// Whole numbers, so that sums of them are exact.
double value_at(Index position) { return static_cast<double>(scramble(position) >> 32); }

void fill(const Bench& bench, const Array<double, 3>& field) {
  forall(field.domain(), [field, lat = bench.lat, lon = bench.lon](Index level, Index y, Index x) {
    field(level, y, x) = value_at((level * lat + y) * lon + x);
  });
}

void sweeps(const Bench& bench) {
  const DiskRates disk = disk_rates(bench.cluster->folder(), std::min(bench.bytes(), 4096 * kMiB));
  fmt::print("the disk reads {:.0f} MiB/s and writes {:.0f}: two passes at 70% take {:.2f} s\n",
             disk.read / kMiB, disk.write / kMiB,
             2 * (bench.bytes() / disk.read + bench.bytes() / disk.write) / 0.7);
  const auto field = fresh("field", Domain{kLevels, bench.lat, bench.lon});
  const auto sweep = [&] {
    stencil(field, Stencil<3>(1, {Edge::clamp, Edge::clamp, Edge::wrap}, kSweeps), [](auto u) {
      return 0.4 * u(0, 0, 0) +
             0.1 * (u(0, 0, -1) + u(0, 0, 1) + u(0, -1, 0) + u(0, 1, 0) + u(-1, 0, 0) + u(1, 0, 0));
    });
  };
  bench.time("fill, sweeps and their save", [&] {
    step([&] {
      bench.time("fill", [&] { fill(bench, field); });
      bench.time("20 sweeps of unsaved data", sweep);
    });
  });
  bench.time("20 sweeps of saved data, and their save",
             [&] { step([&] { bench.time("20 sweeps of saved data", sweep); }); });
  // Until a step is saved, a fault replays it as well as the next.
  for (int round = 0; round < 2; ++round) {
    const Saving first = step_async(sweep);
    double unsaved_ms = 0;
    std::jthread waiter([&] { unsaved_ms = milliseconds_of([&] { first.wait(); }); });
    const double next_ms = milliseconds_of([&] { step_async(sweep); });
    waiter = {};
    fmt::print("a step is saved {:.2f} s into the next, which takes {:.2f} s\n", unsaved_ms / 1000,
               next_ms / 1000);
  }
  tarn::remove("field");
}

void reads(const Bench& bench) {
  const Index lat = bench.lat;
  const Index lon = bench.lon;
  const auto field = fresh("field", Domain{kLevels, lat, lon});
  fill(bench, field);
  bench.time("a sum", [&] {
    require(reduce(field.domain(), sum,
                   [=](Index level, Index y, Index x) {
                     return Index{field(level, y, x) != value_at((level * lat + y) * lon + x)};
                   }) == 0,
            "a sum");
  });
  bench.time("a scattered lookup for each 8 elements", [&] {
    require(reduce(Domain{bench.elements() / 8}, sum,
                   [=](Index k) {
                     const std::uint64_t bits = scramble(k);
                     const auto level = static_cast<Index>(bits % kLevels);
                     const auto y = static_cast<Index>((bits >> 8 & 0xffffff) * lat >> 24);
                     const auto x = static_cast<Index>((bits >> 40) * lon >> 24);
                     return Index{field(level, y, x) != value_at((level * lat + y) * lon + x)};
                   }) == 0,
            "a lookup");
  });
  tarn::remove("field");
}

void reshaping(const Bench& bench) {
  const Index rows = kLevels * bench.lat / 4;
  const Index columns = bench.lon * 4;
  const auto a = fresh("a", Domain{rows, columns});
  const auto b = fresh("b", Domain{columns, rows});
  const auto sums = fresh("sums", Domain{columns});
  const auto check_sums = [&] {
    double expected = 0;
    for (Index i = 0; i < rows; ++i) expected += value_at(i * columns + columns / 3);
    require(sums(columns / 3) == expected, "a sum along the slowest axis");
    sums(columns / 3) = 0;
  };
  forall(a.domain(), [=](Index i, Index j) { a(i, j) = value_at(i * columns + j); });
  bench.time("a reduction along the slowest axis", [&] {
    reduce(a.domain(), along(sums, 0), sum, [=](Index i, Index j) { return a(i, j); });
  });
  check_sums();
  bench.time("the same as a loop in a body", [&] {
    forall(sums.domain(), [=](Index j) {
      double total = 0;
      for (Index i = 0; i < rows; ++i) total += a(i, j);
      sums(j) = total;
    });
  });
  check_sums();
  step([&] {
    bench.time("a transpose",
               [&] { forall(b.domain(), [=](Index j, Index i) { b(j, i) = a(i, j); }); });
  });
  require(
      reduce(b.domain(), sum,
             [=](Index j, Index i) { return Index{b(j, i) != value_at(i * columns + j)}; }) == 0,
      "a transpose");
  for (const char* name : {"a", "b", "sums"}) tarn::remove(name);
}

// Each of the programs has a field of 1 / count of the size.
void run_nightlies(const Bench& bench, int count) {
  std::list<Process> runs;
  for (int k = 0; k < count; ++k) {
    runs.emplace_back(bench.cluster->command({built("nightly"), "--lat", std::to_string(bench.lat),
                                              "--lon", std::to_string(bench.lon / count),
                                              "--cycles", std::to_string(bench.cycles), "--name",
                                              fmt::format("nightly-{}", k)}));
  }
  for (Process& run : runs) {
    Outcome outcome = run.wait(std::chrono::hours(1));
    const bool is_checked = count == 1 && !bench.expected.empty();
    require(outcome.exit_code == 0 && (!is_checked || outcome.out == read_text(bench.expected)),
            "the nightly run, which printed " + outcome.out + outcome.err + ",");
    std::ranges::replace(outcome.err, '\n', ' ');
    fmt::print("{}\n", outcome.err);
  }
}

void nightly(const Bench& bench) {
  bench.time(
      "the nightly run", [&] { run_nightlies(bench, 1); }, bench.cycles);
}

// Its first run only touches the memory, as fresh pages would flatter the comparison.
void in_memory(const Bench& bench) {
  Bench roomy = bench;
  roomy.start(static_cast<Index>(4 * bench.bytes() / bench.nodes / kMiB));
  roomy.cycles = 1;
  roomy.expected.clear();
  run_nightlies(roomy, 1);
  roomy.cycles = bench.cycles;
  roomy.expected = bench.expected;
  nightly(roomy);
}

void sharing(const Bench& bench) {
  bench.time("two nightly runs of half the size, at once", [&] { run_nightlies(bench, 2); });
}

void restart(const Bench& bench) {
  bench.cluster->kill(0);
  const Cost cost = measure({}, [&] { bench.cluster->restart(); });
  const Cost after = measure({bench.cluster->pid(0)},
                             [] { std::this_thread::sleep_for(std::chrono::seconds(1)); });
  fmt::print("a node's restart: {:.2f} s, and it then has {:.0f} MiB\n", cost.seconds,
             after.node_peak_bytes / kMiB);
}

int run_bench(int count, char** arguments) {
  const std::map<std::string, void (*)(const Bench&)> parts{
      {"sweeps", sweeps},   {"reads", reads},     {"reshaping", reshaping}, {"nightly", nightly},
      {"sharing", sharing}, {"restart", restart}, {"in-memory", in_memory}, {"smooth", smooth},
      {"rough", rough},     {"float32", float32}, {"blocks", many_blocks}};
  Bench bench;
  std::vector<std::string> chosen{"nightly",   "in-memory", "sweeps", "reads",
                                  "reshaping", "smooth",    "rough",  "float32"};
  Index memory_mib = 0;
  CLI::App app(
      "Measures work on data that is larger than the nodes' memory. It is kept in $TMPDIR");
  app.add_option("--nodes", bench.nodes)->capture_default_str();
  app.add_option("--threads", bench.threads)->capture_default_str();
  app.add_option("--lat", bench.lat, "Of the field")->capture_default_str();
  app.add_option("--lon", bench.lon, "Of the field")->capture_default_str();
  app.add_option("--cycles", bench.cycles, "Of the nightly run")->capture_default_str();
  app.add_option("--ratio", bench.ratio, "Of a node's share of the field to its --memory")
      ->capture_default_str();
  app.add_option("--memory", memory_mib, "Each node's, in MiB, in place of --ratio");
  app.add_option("--blocks", bench.blocks,
                 "That each node holds in the part `blocks`, which needs --memory 2048")
      ->capture_default_str();
  app.add_option("--expected", bench.expected,
                 "A file of the lines that the nightly run should print");
  app.add_option("parts", chosen)->check(CLI::IsMember(parts))->capture_default_str();
  CLI11_PARSE(app, count, arguments);
  setlinebuf(stdout);

  bench.start(memory_mib != 0
                  ? memory_mib
                  : static_cast<Index>(bench.bytes() / bench.nodes / bench.ratio / kMiB));
  setenv("TARN_CLUSTER", bench.cluster->config().c_str(), 1);
  for (const std::string& part : chosen) parts.at(part)(bench);
  return 0;
}

}  // namespace
}  // namespace tarn::testing

int main(int count, char** arguments) try {
  return tarn::testing::run_bench(count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
