#include "library/report.hpp"

#include <map>
#include <mutex>

namespace tarn::library {
namespace {

struct LoopTotals {
  std::uint64_t runs = 0;
  Duration taken{};
  std::map<std::string, worker::SiteReport> sites;
};

struct Totals {
  std::mutex mutex;
  std::map<std::string, LoopTotals> loops;
  worker::SiteReport all_sites;
};

Totals& totals() {
  static auto* const kTotals = new Totals;  // Still needed at exit.
  return *kTotals;
}

std::string decisions(const worker::SiteReport& site) {
  return fmt::format("{} local, {} fetched, {} shipped to the owner, {} shipped to a copy",
                     site.here, site.fetched, site.shipped, site.shipped_to_copy);
}

}  // namespace

void note_loop(const std::string& loop, Duration taken, const worker::Outcome& outcome) {
  const std::lock_guard lock(totals().mutex);
  LoopTotals& sums = totals().loops[loop];
  ++sums.runs;
  sums.taken += taken;
  for (const auto& [source, site] : outcome.sites) {
    sums.sites[source].add(site);
    totals().all_sites.add(site);
  }
}

std::string describe_activity(const std::string& loop) {
  const std::lock_guard lock(totals().mutex);
  return fmt::format("{}; calls so far: {}", loop, decisions(totals().all_sites));
}

void print_report() {
  const std::lock_guard lock(totals().mutex);
  for (const auto& [loop, sums] : totals().loops) {
    fmt::print(stderr, "tarn: {}: {} runs, {:.3f} s\n", loop, sums.runs,
               std::chrono::duration<double>(sums.taken).count());
    for (const auto& [source, site] : sums.sites) {
      fmt::print(stderr,
                 "tarn:   on at {}: {}; {} bytes shipped; estimates: body {:.0f} ns, {} remote "
                 "reads if fetched\n",
                 source, decisions(site), site.bytes_shipped, site.body_ns,
                 site.misses < 0 ? "unknown" : fmt::format("{:.0f}", site.misses));
    }
  }
}

}  // namespace tarn::library
