#include "simulator/simulation.hpp"

#include <xxhash.h>

#include <map>

#include "simulator/audit.hpp"
#include "simulator/custody.hpp"
#include "simulator/disk_swapper.hpp"
#include "simulator/drills.hpp"
#include "simulator/loss_drill.hpp"
#include "simulator/nemesis.hpp"
#include "simulator/restore_drill.hpp"
#include "simulator/split_watch.hpp"
#include "simulator/trace.hpp"

namespace tarn::sim {

namespace {

class Simulation {
 public:
  Simulation(std::uint64_t seed, Trace trace)
      : world_(seed), tracer_(world_, seed, trace), plan_(make_plan(world_.random())) {
    spdlog::info("seed {}: {}", seed, describe(plan_));
    world_.network().latency = plan_.latency;
    world_.offload_delay = plan_.disk_delay;
    world_.on_request = [this](Process& sender, const net::Request& request) {
      on_request(sender, request);
    };
  }

  Report run() {
    drills_.interrupt_first_start();
    if (audit_.set_up() && suffer_faults()) run_audit();
    // A broken history explains more than the stall that may follow from it.
    std::optional<std::string> violation = history::find_violation(ledger_.history());
    if (!violation) violation = ledger_.violation();
    for (const auto& [method, times] : requests_)
      ledger_.reach(fmt::format("request {}", method), times);
    ledger_.reach("simulated seconds", world_.now() / std::chrono::seconds(1));
    ledger_.reach("events", world_.timeline().events_run());
    return {violation, digest_, ledger_.probes()};
  }

 private:
  bool suffer_faults() {
    custody_.start();
    nemesis_.start();
    if (plan_.replaces_disks) swapper_.start();
    world_.run_until([&] { return ledger_.violation().has_value(); }, plan_.length);
    workload_.stopping = true;
    swapper_.stop();
    nemesis_.heal();
    return !ledger_.violation();
  }

  bool run_audit() {
    return audit_.callers_finish(nemesis_.callers()) && audit_.cluster_recovers() &&
           audit_.everything_can_be_read() && audit_.everything_can_be_written() &&
           audit_.replicas_agree() && audit_.superseded_blobs_are_collected() &&
           audit_.cluster_survives_disaster() && audit_.everything_can_be_read() &&
           drills_.run_some() && restore_drill_.run_perhaps() && loss_drill_.run_perhaps() &&
           audit_.removed_arrays_are_collected();
  }

  void on_request(Process& sender, const net::Request& request) {
    spdlog::trace("site {} sends method {} to node {}", number(sender.site()), request.method,
                  number(request.to.node));
    ++requests_[request.method];
    digest_ += world_.now().count();
    for (const Buffer& piece : request.payload)
      digest_ = XXH3_64bits_withSeed(piece.data(), piece.size(), digest_);
    custody_.on_request(request);
    if (!workload_.stopping) split_watch_.look();
    nemesis_.on_request(sender, request);
  }

  World world_;
  Tracer tracer_;
  Plan plan_;
  ScopedThreshold parts_{Threshold::kArraysInSnapshotPart, plan_.arrays_in_part};
  Ledger ledger_{world_};
  Cluster cluster_{world_, plan_, ledger_};
  Workload workload_{world_, plan_, ledger_};
  Nemesis nemesis_{workload_, cluster_};
  DiskSwapper swapper_{world_, ledger_, cluster_};
  Custody custody_{world_, ledger_, cluster_};
  SplitWatch split_watch_{ledger_, cluster_};
  Audit audit_{workload_, cluster_};
  Drills drills_{workload_, cluster_, audit_};
  RestoreDrill restore_drill_{workload_, cluster_, audit_};
  LossDrill loss_drill_{workload_, cluster_, audit_};
  std::map<net::Method, std::uint64_t> requests_;
  std::uint64_t digest_ = 0;
};

}  // namespace

Report simulate(std::uint64_t seed, Trace trace) {
  Report report = Simulation(seed, trace).run();
  if (report.violation) report.violation = fmt::format("seed {}: {}", seed, *report.violation);
  return report;
}

}  // namespace tarn::sim
