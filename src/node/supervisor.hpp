// Runs one worker process for each program that uses this node.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/sockets.hpp"
#include "node/admin_protocol.hpp"
#include "node/admission.hpp"
#include "node/cancellations.hpp"
#include "node/disk_pulse.hpp"
#include "node/disk_shortage.hpp"
#include "node/executable_cache.hpp"
#include "node/memory_shares.hpp"
#include "node/pinned_files.hpp"
#include "node/worker_launcher.hpp"
#include "node/worker_limits.hpp"
#include "store/catalog/allowances.hpp"

namespace tarn::node {

// Serves worker_protocol.hpp and CancelProgram. It is used on the loop, and must outlive the loop's
// last task.
class Supervisor {
 public:
  // The generation of a user's key, or nothing if it is revoked.
  using KeyOf = std::function<std::optional<std::uint32_t>(const std::string& user)>;
  // The highest class that a user has been granted.
  using ClassOf = std::function<ProgramClass(const std::string& user)>;

  // The names that it gives in `folder` have numbers above `used`.
  Supervisor(net::EventLoop& loop, net::NodeTransport& transport, NodeId self,
             const os::Path& folder, std::uint64_t used, WorkerOptions options, KeyOf key_of,
             ClassOf class_of, catalog::Allowances& allowances);

  std::vector<WorkerStatus> status(const net::Caller& caller) const;
  // As in NodeStatus.
  std::string trouble(const net::Caller& caller) const;

  std::vector<pid_t> processes() const;
  bool has_heavy_load(ProgramClass program_class) const;
  bool was_disk_short_lately() const { return shortage_.is_recent(); }
  // The bytes of each user's workers' files, when they were last measured.
  std::map<std::string, std::uint64_t> files() const;
  // Ends the workers of lower classes that have files, or whose users are among the `uploaders`,
  // and for a while lets those classes have no files. Gives whether it ended any.
  bool take_disk_below(ProgramClass program_class, const std::set<std::string>& uploaders);
  // Gives whether any worker says that it has work.
  void ask_for_work(std::function<void(bool)> done);

  // Ends the workers that `client` started.
  void client_closed(const net::Caller& client);
  // Ends the workers whose user's key has been revoked or replaced since they started, or whose
  // class has been taken away.
  void keys_changed();
  void set_cluster_size(std::size_t nodes) { cluster_size_ = nodes; }
  void time_writes_with(std::shared_ptr<storage::Stopwatch> watch) {
    executables_.time_with(watch);
    watch_ = std::move(watch);
  }

 private:
  struct Worker {
    ProgramId program{};  // The address of its set.
    ProgramId id{};       // The program's own, which users see.
    net::Caller owner;
    std::optional<std::uint32_t> key;
    std::string label;
    std::string addresses;
    Activity activity;
    Demand demand;
    double seconds_at_tick = 0;      // Of processor time: in all,
    double seconds_in_tick = 0;      // and since the tick before.
    int busy_ticks = 0;              // In a row.
    double seconds_while_heavy = 0;  // Since its load was last light.
    int times_lowered = 0;
    // Fading sums of its processor time, and of the time that it was not held.
    double recent_seconds = 0;
    double recent_open_seconds = 0;
    Duration heavy_for{};  // It shrinks slowly while its load is not heavy.
    bool has_interpreters = false;
    Standing standing;
    std::uint64_t need = 0;        // As in Claim. It is remembered while it waits.
    double pace = 1;               // As it was last told.
    double processor_seconds = 0;  // See has_run().
    std::vector<Done<>> waiting;   // For it to start.
    ExecutableCache::Executable executable;
    pid_t pid = 0;  // 0 unless the process exists.
    int silent_ticks = 0;
    MemoryUse memory;
    os::Path scratch;
    os::Path scratch_as_told;          // Its absolute path when the worker started.
    std::uint64_t harmless_bytes = 0;  // See excess_of().
    std::uint64_t file_bytes = 0;
    bool is_being_measured = false;
    std::shared_ptr<PinnedFiles> pinned;  // Null if it is spared, or offloaded work has them.
    int ticks_since_pinned = 0;
    bool is_pinged = false;
    bool has_answered = false;
    int idle_ticks = 0;  // In a row, at which it owed an answer and was not even trying to run.
    int held_ticks = 0;  // In a row, at which one of its interpreters was paused.

    bool is_starting() const { return !waiting.empty(); }
    bool is_idle() const { return demand.load == Load::kIdle; }
    bool is_held() const { return held_ticks >= 2; }
    bool is_stalled() const { return idle_ticks >= 2 || is_held(); }
  };
  using WorkerHandle = std::shared_ptr<Worker>;
  struct Trouble {
    net::Caller owner;
    std::string why;
  };

  void start(const net::Caller& caller, StartWorker message, Done<> done);
  Status check_place_for(const std::string& user, ProgramClass program_class) const;
  void note_demand(Worker& worker, const Demand& demand);
  Result<KeepWorker::Reply> keep(const net::Caller& caller, const KeepWorker& message);
  Status stop(const net::Caller& caller, ProgramId program);
  Status check_cancelled(const net::Caller& caller, ProgramId program) const;
  void cancel(const net::Caller& caller, ProgramId program, Done<> done);

  // The program's worker, if the caller may control it. Otherwise, why there is none for them.
  Result<WorkerHandle> find(const net::Caller& caller, ProgramId program) const;
  bool is_current(const WorkerHandle& worker) const;
  bool is_trusted(const Worker& worker) const;
  std::vector<WorkerHandle> all() const;

  void launch(const WorkerHandle& worker, ExecutableCache::Executable executable);
  void spawn(const WorkerHandle& worker, ExecutableCache::Executable executable,
             const os::Path& scratch);
  void fail_to_start(const WorkerHandle& worker, Status fault);
  static void finish_starting(Worker& worker);
  void clean_up(const os::Path& scratch);
  void process_ended(const WorkerHandle& worker, const Ending& ending, bool memory_ran_out);
  void tick(std::vector<WorkerHandle> unseen, Duration left);
  void watch_busy(const WorkerHandle& worker);
  void watch_idle(const WorkerHandle& worker);
  static bool has_run(Worker& worker);
  void ping(const WorkerHandle& worker);
  void await_answer(const WorkerHandle& worker);
  void enforce_limits(const WorkerHandle& worker);
  void end_as_own_failure(const WorkerHandle& worker, std::string_view what_happened);
  void free_deleted_files(const WorkerHandle& worker);
  void schedule_tick(Duration delay);

  // These are in supervisor_disk.cpp.
  void note_files(const WorkerHandle& worker, std::uint64_t bytes);
  void give_way(const WorkerHandle& worker);

  // These are in supervisor_shares.cpp.
  void note_load(Worker& worker, Duration tick) const;
  static void review_priority(Worker& worker, Duration tick);
  std::chrono::seconds turn() const;
  void review_at_once(Duration tick);
  void share_out();
  std::vector<WorkerHandle> idle_workers() const;  // Longest idle first.
  void end_idle_beyond(std::uint64_t bytes);
  Standing standing_of(const Grant& grant, const std::vector<WorkerHandle>& workers) const;
  void tell(const WorkerHandle& worker, std::uint64_t allowance, double pace);

  // Kills the process, and fails all calls to the worker with `reason`.
  void end(const WorkerHandle& worker, const Status& reason);
  Status no_worker(const Worker& worker, std::string_view what_happened) const;

  net::EventLoop& loop_;
  net::NodeTransport& transport_;
  NodeId self_;
  os::Path folder_;
  WorkerOptions options_;
  std::uint64_t launches_;
  KeyOf key_of_;
  ClassOf class_of_;
  catalog::Allowances& allowances_;
  std::map<ProgramClass, Time> disk_kept_for_;  // Until when lower classes may have no files.
  ExecutableCache executables_;
  DiskPulse pulse_;
  DiskShortage shortage_;
  Cancellations cancellations_;
  std::shared_ptr<storage::Stopwatch> watch_ = std::make_shared<storage::Stopwatch>();
  std::map<ProgramId, WorkerHandle> workers_;
  std::optional<Trouble> trouble_;
  std::deque<std::pair<ProgramId, Status>> endings_;    // The most recent, newest first.
  std::uint64_t own_memory_ = 0;                        // The node's recent peak.
  std::chrono::steady_clock::time_point spares_until_;  // See free_deleted_files().
  double at_once_ = kFewestAtOnce;
  double own_seconds_at_review_ = 0;
  Duration waited_at_review_{};
  bool ticking_ = false;
  std::size_t cluster_size_ = 0;
};

}  // namespace tarn::node
