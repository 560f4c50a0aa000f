#include "caller/library/report.hpp"

#include <cstdlib>
#include <map>
#include <mutex>

namespace tarn::library {
namespace {

struct LoopTotals {
  std::uint64_t runs = 0;
  Duration taken{};
  Duration shared{};  // Of that, with other loops.
  worker::Traffic traffic;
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

double mean(double sum, std::uint64_t count) {
  return sum / static_cast<double>(std::max<std::uint64_t>(count, 1));
}

void print_site(const std::string& source, const worker::SiteReport& site) {
  fmt::print(stderr, "tarn:   on at {}: {}; {} bytes shipped; {:.3f} s in bodies\n", source,
             decisions(site), site.bytes_shipped, site.body_ns * 1e-9);
  fmt::print(stderr, "tarn:     estimates for a call: body {:.0f} ns, {:.0f} elements read",
             mean(site.body_ns, site.calls()), mean(site.reads, site.calls()));
  if (site.priced > 0)
    fmt::print(stderr, "; {:.0f} ns to ship, {:.0f} ns to fetch", mean(site.ship_ns, site.priced),
               mean(site.fetch_ns, site.priced));
  fmt::print(stderr, "\n");
  if (site.priced > 0)
    fmt::print(stderr,
               "tarn:     of {} calls priced one by one, {} had a hot owner, and for {} a link was "
               "the bottleneck\n",
               site.priced, site.owner_hot, site.link_bound);
}

void print_traffic(const worker::Traffic& traffic) {
  for (const auto& [name, moved] : traffic.arrays) {
    if (moved.iterations + moved.elements_fetched + moved.bytes_copied + moved.write_bytes == 0)
      continue;
    fmt::print(
        stderr,
        "tarn:   \"{}\": {} iterations shipped in {} bytes, {} elements fetched, {} bytes of "
        "blocks copied, {} bytes of writes sent\n",
        name, moved.iterations, moved.iteration_bytes, moved.elements_fetched, moved.bytes_copied,
        moved.write_bytes);
  }
  if (traffic.iterations_resident > 0)
    fmt::print(stderr, "tarn:   {} iterations ran in the program\n", traffic.iterations_resident);
  if (traffic.iterations_staged > 0)
    fmt::print(stderr, "tarn:   {} iterations ran in stages\n", traffic.iterations_staged);
  if (traffic.iterations_planned > 0)
    fmt::print(stderr, "tarn:   {} iterations ran with remembered addresses\n",
               traffic.iterations_planned);
  const placement::Decisions& decisions = traffic.decisions;
  if (decisions.waves == 0) return;
  fmt::print(stderr, "tarn:   {} plans, {} sweeps of the disks", decisions.waves, decisions.sweeps);
  if (decisions.unbalanced_ns > 0)
    fmt::print(stderr,
               "; {} copies and {} lent iterations, to bring the busiest workers from {:.3f} s "
               "down to {:.3f}",
               decisions.copies, traffic.iterations_lent, decisions.unbalanced_ns * 1e-9,
               decisions.balanced_ns * 1e-9);
  fmt::print(stderr, "\n");
}

// Its keys are for scripts.
void print_trace(const std::string& loop, Duration taken, const worker::Outcome& outcome,
                 std::size_t together, std::uint64_t setbacks) {
  worker::SiteReport calls;
  for (const auto& [source, site] : outcome.sites) calls.add(site);
  const std::uint64_t planned = outcome.traffic.iterations_planned;
  const std::uint64_t resumed = outcome.traffic.iterations_resumed;
  const std::uint64_t own_sweeps = outcome.traffic.own_sweeps;
  const std::uint64_t given = outcome.traffic.ranges_given;
  std::uint64_t copied = 0;
  for (const auto& [name, moved] : outcome.traffic.arrays) copied += moved.bytes_copied;
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  fmt::print(stderr,
             "tarn: ended={:.3f} seconds={:.4f} threads={} moved={} local={} fetched={} shipped={} "
             "to_copy={} copied={} {}{}{}{}{}{}{}{}\n",
             now.count(), std::chrono::duration<double>(taken).count(), outcome.traffic.threads,
             outcome.traffic.iterations_lent, calls.here, calls.fetched, calls.shipped,
             calls.shipped_to_copy, copied, planned > 0 ? fmt::format("planned={} ", planned) : "",
             resumed > 0 ? fmt::format("resumed={} ", resumed) : "",
             outcome.traffic.iterations_resident > 0 ? "resident=1 " : "",
             own_sweeps > 0 ? fmt::format("own_sweeps={} ", own_sweeps) : "",
             given > 0 ? fmt::format("ranges_given={} ", given) : "",
             together > 1 ? fmt::format("together={} ", together) : "",
             setbacks > 0 ? fmt::format("setbacks={} ", setbacks) : "", loop);
}

}  // namespace

// TARN_REPORT shows each loop's time and where its calls ran. It is off because that would add to
// every program's output. Set it to find out why a loop is slow. Its cost was not measured, and it
// has no journal entry of its own; journal/scaling.md has a use of it.
int report_level() {
  static const int kLevel = [] {
    const char* value = std::getenv("TARN_REPORT");
    const std::string_view text = value == nullptr ? "" : value;
    return text == "1" ? 1 : text == "2" ? 2 : 0;
  }();
  return kLevel;
}

void note_loop(const std::string& loop, Duration taken, const worker::Outcome& outcome,
               std::size_t together, std::uint64_t setbacks) {
  const std::lock_guard lock(totals().mutex);
  LoopTotals& sums = totals().loops[loop];
  ++sums.runs;
  sums.taken += taken;
  if (together > 1) sums.shared += taken;
  sums.traffic.add(outcome.traffic);
  if (report_level() == 2) print_trace(loop, taken, outcome, together, setbacks);
  for (const auto& [source, site] : outcome.sites) {
    sums.sites[source].add(site);
    totals().all_sites.add(site);
  }
}

std::string_view& users_line() {
  static constinit thread_local std::string_view line;
  return line;
}

node::Activity describe_activity(const std::string& loop) {
  const std::lock_guard lock(totals().mutex);
  const worker::SiteReport& all = totals().all_sites;
  return {loop.empty() ? loop : fmt::format("{}; calls so far: {}", loop, decisions(all)), all.here,
          all.fetched, all.shipped + all.shipped_to_copy};
}

void print_report() {
  const std::lock_guard lock(totals().mutex);
  for (const auto& [loop, sums] : totals().loops) {
    fmt::print(stderr, "tarn: {}: {} runs, {:.3f} s{}\n", loop, sums.runs,
               std::chrono::duration<double>(sums.taken).count(),
               sums.shared > Duration{}
                   ? fmt::format(", of which {:.3f} s together with other loops",
                                 std::chrono::duration<double>(sums.shared).count())
                   : "");
    print_traffic(sums.traffic);
    for (const auto& [source, site] : sums.sites) print_site(source, site);
    if (!sums.sites.empty())
      fmt::print(stderr, "tarn:   estimates for the network: round trip {:.0f} us, {:.0f} MB/s\n",
                 mean(sums.traffic.round_trip_ns, sums.traffic.threads) / 1e3,
                 1e3 / mean(sums.traffic.ns_per_byte, sums.traffic.threads));
  }
}

}  // namespace tarn::library
