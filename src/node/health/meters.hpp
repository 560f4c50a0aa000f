// A node's measurements of its own link, disk and processors.
//
// Each asks what Tarn could get, and counts what it is getting, so that being busy is never taken
// for being slow. All live on the node's loop, and are ticked a few times a second.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "net/sockets.hpp"
#include "net/weakly.hpp"
#include "node/health/counters.hpp"
#include "placement/gauge.hpp"
#include "placement/health.hpp"
#include "store/storage/disk.hpp"

namespace tarn::health {

// The rise of a total that each of the node's processes keeps, as they come and go.
class Rise {
 public:
  using Processes = std::function<std::vector<pid_t>()>;

  Rise(Processes processes, double (*total_of)(pid_t))
      : processes_(std::move(processes)), total_of_(total_of) {}
  double so_far();

 private:
  Processes processes_;
  double (*total_of_)(pid_t);
  std::map<pid_t, double> totals_;
  double rise_ = 0;
};

// Times echoes to a few peers at once. Any of them may be the slow end, so the quick ones get more.
// A sound link that is idle keeps its last rate, and is only pinged.
class LinkMeter {
 public:
  explicit LinkMeter(net::Transport& transport);

  // `carried` is as NodeTransport::bytes_carried().
  void tick(std::vector<NodeId> peers, bool is_slow, double usual, std::uint64_t carried);
  // Forgets what it has measured, and sends nothing until the next tick.
  void stop();
  // Whether a tick would only ping.
  bool is_at_rest(std::uint64_t carried) const;
  std::optional<double> rate() const { return gauge_.rate(usual_); }
  bool is_in_doubt() const { return gauge_.is_in_doubt(); }
  // Those whose echoes are long overdue though this end is sound, with the most that they can
  // carry.
  std::vector<std::pair<NodeId, double>> late_peers() const;

 private:
  struct Probe {
    std::uint64_t number = 0;
    std::size_t bytes = 0;
    Time began;
    std::vector<std::uint64_t> traffic;
    CoreWaits waits;
    bool is_scout = false;
    std::size_t echoed = 0;
  };

  bool is_in_use() const;
  bool is_cleared_by_traffic(Time now);
  bool has_cause_to_probe(bool is_slow, Time now) const;
  void ping(Time now);
  Duration usual_probe_time() const;
  void begin(bool has_scouted = false);
  std::size_t piece_bytes() const;
  void send_piece(NodeId peer);
  void end();

  net::Transport& transport_;
  placement::Gauge gauge_;
  std::vector<NodeId> peers_;
  // When each piece left, and its size.
  std::map<NodeId, std::pair<Time, std::size_t>> unanswered_;
  std::optional<Probe> probe_;
  std::uint64_t probes_ = 0;
  double usual_ = 0;
  Time began_;
  Time sound_at_;  // When its gauge was last not low.
  Time due_;
  std::uint64_t carried_ = 0;
  std::uint64_t carried_when_probed_ = 0;
  std::pair<Time, std::vector<std::uint64_t>> counted_;  // The last network_bytes() of a tick.
  std::size_t pings_ = 0;
  Time pinged_;
  bool is_ping_late_ = false;  // Until one of the latest is answered in time.
  int sound_probes_ = 0;       // In a row.
  int starved_probes_ = 0;     // In a row.
  net::Lifetime lifetime_;
};

// Times a write and a sync each second, but only while the disk is in use or is slow.
class DiskMeter {
 public:
  DiskMeter(Scheduler& loop, storage::Disk& disk, const Rise::Processes& processes);

  // `sharers` is how many nodes may have the same disk.
  void tick(std::size_t sharers, bool is_slow, double usual);
  std::optional<double> rate() const;
  bool is_in_doubt() const { return gauge_.is_in_doubt(); }
  bool hangs() const { return disk_.longest_wait() >= storage::kHungAfter; }
  // Lately, as when they spill.
  bool is_used_by_workers() const;

 private:
  struct Probe {
    std::size_t bytes = 0;
    Time began;
    double traffic = 0;
    CoreWaits waits;
  };

  struct Sample {
    Time taken;
    double traffic = 0;
    bool was_waiting = false;
  };

  void begin();
  bool note_progress();
  void watch_workers(Time now);
  void watch_backlog(Time now);
  double most_credible_rate(double probes_own_rate) const;

  Scheduler& loop_;
  storage::Disk& disk_;
  Rise traffic_;
  std::deque<Sample> samples_;  // Of the last second's ticks, while it is in use.
  Rise workers_traffic_;
  double workers_traffic_seen_ = 0;
  std::optional<Time> used_by_workers_;
  placement::Gauge gauge_;
  std::optional<Probe> probe_;
  std::size_t sharers_ = 1;
  double usual_ = 0;
  double traffic_at_rest_ = 0;  // When the last probe ended or was found needless.
  Time due_;
  Time measured_;
  net::Lifetime lifetime_;
};

// Reads the kernel's accounts, and so runs nothing.
class ProcessorMeter {
 public:
  ProcessorMeter(std::uint32_t threads, Rise::Processes processes);

  void tick(Time now);
  // Over the last half second, or since the tick before if that was longer ago.
  std::optional<placement::ProcessorUse> use() const;
  double part_stolen() const;  // Of its cores' time, over the same span.
  std::uint32_t threads() const { return threads_; }

 private:
  struct Sample {
    Time taken;
    Cores cores;
    double own_seconds = 0;
  };

  std::uint32_t threads_;
  Rise own_;
  std::deque<Sample> samples_;
};

}  // namespace tarn::health
