// One launch's exchange of records, writes and pieces with the other workers, as the caller's plans
// direct it.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "worker/exchange/block_queues.hpp"
#include "worker/exchange/router.hpp"
#include "worker/exchange/routes.hpp"
#include "worker/launch/value_groups.hpp"
#include "worker/once.hpp"
#include "worker/outcome.hpp"

namespace tarn::worker {

class Launch;

// The part that the threads which run bodies use. Any thread may call it.
class Exchange {
 public:
  explicit Exchange(Launch& launch);

  exchange::BlockQueues& queues() { return queues_; }
  // Only for an ordered reduction.
  ValueGroups& value_groups();
  // Whether there is memory for all of this worker's chunks to be open at once.
  bool values_fit();
  // How many blocks or groups such records may be for. None, if the loop has no such records.
  std::uint64_t block_count(exchange::RecordType type);
  // Whether so many records wait that running some should come before making more.
  bool has_long_queues() const;
  // As BlockQueues::take(), but it may give a block's listed writes.
  std::optional<exchange::Slice> take(std::size_t most);
  // As BlockQueues::allow_sweeps().
  bool allow_sweeps(const placement::Plan& plan);
  void sweep_again();
  // While any worker has that much left to do, it spaces out the rounds of a sweep in memory. An
  // idle thread would otherwise run each parcel as it came, and send every worker a few results.
  void space_rounds(Duration left);  // On the loop's thread.
  bool awaits_round() const { return queues_.awaits_round() || listed_writes_.awaits_round(); }
  BlockNumber place() const { return place_; }  // As Launch::place().
  // Whether a paced sweep has been through blocks of that array. It reads its own ahead.
  bool sweeps(Slot slot) const { return swept_slot_ == slot; }

  // These keep what is for this worker, and so may wait for the disk. A fault gives the launch up.
  void send(exchange::RecordSorter& records, Outcome& outcome);
  void send(std::vector<workspace::BlockWrites> writes, Outcome& outcome);
  exchange::Packing::Head head_for(exchange::RecordType type);
  // What one message should hold.
  std::size_t bundle_bytes() const;
  // Parcels wait until there are enough for large messages, or until flush().
  void post(std::vector<exchange::Parcel> parcels);
  void flush();
  void post_at_once(std::vector<exchange::Parcel> parcels);  // The others go on waiting.
  void note_arrival(std::size_t bytes, bool has_woken);
  // Without credit, a thread should start nothing that makes more. It is woken when there is some.
  bool has_credit() const { return unarrived_bytes_ < credit_bytes_; }
  // For a thread that makes more all the same. Parcels arrive without any such thread's help.
  void wait_while_overdrawn();
  bool has_unarrived() const { return unarrived_bytes_ > 0; }
  std::uint64_t delivered() const { return delivered_; }

  // Queues records that fit the launch, and wakes the threads. If it returns true, make_room() is
  // due, which may wait for the disk.
  bool file(const exchange::Batch& batch, bool is_own);
  Status make_room();

  // How many scouted iterations make a sample; none once a thread has given one.
  std::size_t sample_size() const;
  // So many of a thread's iterations were scouted and shipped, and `sample` holds the latest.
  void forecast(const exchange::RecordSorter& sample, Index scouted, Index shipped);
  placement::Demands take_forecast();
  bool has_forecast() const { return forecast_state_ == Forecast::kMade; }
  // Scouted records should stay until a plan has answered its forecast, or most workers'.
  bool awaits_routes() const { return !is_routed_ && forecast_state_ != Forecast::kNone; }
  void follow_routes(const placement::Plan& plan);
  // The worker to ask for a copy of another home's block, so that the home sends it only once.
  NodeId source_of(const placement::BlockRef& block) const;
  placement::Demand demand_for(const placement::BlockRef& block, double iterations) const;

  // What the threads have measured.
  std::atomic<std::uint32_t> scouts = 0;  // Threads that are scouting.
  std::atomic<std::int64_t> records_run = 0;
  std::atomic<std::int64_t> records_ns = 0;  // By the clock.
  std::atomic<std::int64_t> records_awake_ns = 0;
  std::atomic<float> part_bytes = 0;
  std::atomic<bool> awaits_calls = false;  // Some have had to wait for calls under way.

 private:
  enum class Forecast : std::uint8_t { kNone, kMade, kTaken };
  struct KnownDirectory {
    const placement::HomeTable* homes = nullptr;
    std::shared_ptr<const exchange::Routes> routes;
    std::size_t handed_blocks = 0;
    std::shared_ptr<const exchange::Directory> directory;
  };

  std::shared_ptr<const exchange::Directory> directory_for(exchange::RecordType type);
  void allow_round();
  void dispatch(std::vector<exchange::Parcel> parcels);
  NodeId home_of(Slot slot, BlockNumber block) const;
  std::shared_ptr<const exchange::Routes> routes() const;
  std::size_t most_loose_bytes() const;
  bool has_many_listed_writes() const;

  Launch& launch_;
  exchange::BlockQueues queues_;
  // Never paced: they don't need their blocks, and increments take less room once they are merged.
  exchange::BlockQueues listed_writes_;
  const std::size_t credit_bytes_;
  std::atomic<std::size_t> unarrived_bytes_ = 0;
  std::atomic<std::uint64_t> delivered_ = 0;
  std::atomic<std::uint32_t> deals_ = 0;
  std::atomic<BlockNumber> place_ = 0;
  std::atomic<Slot> swept_slot_ = detail::kNoSlot;
  std::atomic<Forecast> forecast_state_ = Forecast::kNone;
  std::atomic<bool> is_routed_ = false;

  // For the loop's thread.
  Duration between_rounds_{};
  Time spaced_until_{};
  std::uint64_t rounds_ = 0;
  bool is_spacing_ = false;

  std::once_flag value_groups_made_;
  std::optional<ValueGroups> value_groups_;

  std::mutex directories_mutex_;
  std::map<exchange::RecordType, KnownDirectory> directories_;

  mutable std::mutex mutex_;
  std::shared_ptr<const exchange::Routes> routes_ = std::make_shared<exchange::Routes>();
  placement::Demands forecast_;
  std::vector<exchange::Parcel> posted_;
  std::atomic<std::size_t> posted_bytes_ = 0;
};

}  // namespace tarn::worker
