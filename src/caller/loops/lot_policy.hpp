// Which loops run in lots, and what lots have shown of the nodes.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "caller/loops/operation.hpp"
#include "placement/paces.hpp"
#include "worker/workspace/layer.hpp"

namespace tarn::loops {

// A lot's output is on its replicas before its loop ends, which costs much more than keeping it at
// a home. So loops run in lots only while workers keep being lost. Any thread may call it.
class LotPolicy {
 public:
  enum class Mode : std::uint8_t { kUsual, kNever, kAlways };
  static Result<Mode> parse(std::string_view text);
  // Call it before the first loop.
  void set_mode(Mode mode) { mode_ = mode; }

  struct Setting {
    std::size_t element_bytes = 0;  // That an iteration writes.
    std::size_t nodes = 0;
    std::array<Time, 2> last_losses;  // The latest first.
    Time now;
  };
  // Nothing for a loop that is to run at its homes.
  std::optional<workspace::LotCut> choose(const Operation& operation,
                                          const catalog::LayoutSpec& spec,
                                          const Setting& setting) const;
  bool is_off() const { return mode_ == Mode::kNever; }  // Then no loop is resumed either.
  bool is_forced() const { return mode_ == Mode::kAlways; }

  // Its loops have done what no lot may.
  void rule_out(const worker::CodeAddress& kernel);
  // For a try of a loop, even one that failed. `stake` is what the unsaved work before it took.
  void note_run(const Operation& operation, const worker::Outcome& outcome, Duration taken,
                Duration stake);

  // Its loops get more nodes than their homes. The first gives whether that is news.
  bool note_wide(const worker::CodeAddress& kernel);
  bool is_wide(const worker::CodeAddress& kernel) const;

  // A worker has missed a version, so the nodes may have let any layer's lease lapse.
  void doubt_layers() { ++doubts_; }
  std::uint64_t doubts() const { return doubts_; }

  // As Paces::note.
  void note_work(const std::map<NodeId, double>& work, bool is_at_homes, Duration taken, Time now);
  placement::Paces paces() const;

 private:
  Mode mode_ = Mode::kUsual;
  std::atomic<std::uint64_t> doubts_ = 0;
  mutable std::mutex mutex_;
  std::set<worker::CodeAddress> ruled_out_;
  std::set<worker::CodeAddress> wide_;
  std::set<worker::CodeAddress> long_;  // Dense loops whose latest try was long.
  placement::Paces paces_;
  std::array<Duration, 2> undone_{};  // The work that the latest faults undid, the latest first.
};

}  // namespace tarn::loops
