// Holds the record of this program's run, and sends it to the nodes as it grows.
#pragma once

#include <mutex>
#include <set>

#include "caller/history/recorder.hpp"
#include "history/clocks.hpp"
#include "history/evidence.hpp"
#include "history/protocol.hpp"
#include "placement/health.hpp"
#include "store/catalog/records.hpp"

namespace tarn::history {

struct Surroundings {
  net::Transport& transport;
  std::function<std::shared_ptr<const catalog::ClusterMap>()> map;
  std::function<std::shared_ptr<const placement::Health>()> health;
  void (*print)(const std::string&) = nullptr;  // It is given each record as that is made.
};

// Starts the program's clock. Until then nothing is recorded.
void begin_recording(Surroundings surroundings);
// Sends the last record, and waits a moment for the nodes. Not on the loop.
void end_recording();

// It is never destroyed. Any thread may call it.
class Keeper {
 public:
  explicit Keeper(Surroundings surroundings);

  void open(const Subject& subject);
  void close(const Subject& subject);
  void note(Span::Kind kind, const std::string& what, bool is_replay, Time began,
            std::span<const Part> parts, bool has_failed);
  void note(Setback setback);
  void end();

 private:
  double clock(Time time) const { return std::chrono::duration<double>(time - start_).count(); }
  void note_change();
  // These are for the loop's thread, without the lock.
  void tick();
  void send(bool has_ended, const std::function<void()>& on_reply);
  void ask_about(NodeId node, Time since);

  const Surroundings surroundings_;
  Scheduler& loop_ = surroundings_.transport.scheduler();
  const Time start_ = loop_.now();
  std::mutex mutex_;
  Run run_;
  Clocks clocks_;
  Evidence evidence_;
  std::vector<const Subject*> open_;
  bool has_changed_ = false;
  bool is_ticking_ = false;
  Time ticked_at_{};
  Time next_send_{};
  std::set<NodeId> sending_;
  std::set<NodeId> asking_;
};

}  // namespace tarn::history
