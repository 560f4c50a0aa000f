// Which of a program's kernels run serially: in index order, on one thread.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "caller/loops/operation.hpp"

namespace tarn::loops {

// Whether an environment variable is set, and not to 0.
bool is_set(const char* variable);

// For a deferred loop that would have to be serial.
Status refuse_deferred(std::string_view why);

// In the order in which they are tried. The first two change nothing in the program unless the loop
// succeeds. worker/segments.hpp describes the first.
enum class SerialWay : std::uint8_t { kInSegments, kOnOneWorker, kInProgram };

// Any thread may call it.
class SerialKernels {
 public:
  // TARN_SERIAL says whether all kernels are among them.
  SerialKernels();

  bool has(const worker::CodeAddress& kernel) const;
  bool has_all() const;
  std::optional<std::string> reason_for(const worker::CodeAddress& kernel) const;
  void add(const worker::CodeAddress& kernel, std::string why);
  // For a kernel whose iteration that asked for it may come after one that fails the loop. The
  // first serial run that needs the program, or succeeds, settles that.
  void add_in_doubt(const worker::CodeAddress& kernel, std::string why);
  void settle(const worker::CodeAddress& kernel, bool is_serial);
  // The iteration that has needed the program. False unless the kernel is in doubt.
  bool note_need(const worker::CodeAddress& kernel, Index iteration);
  std::optional<Index> need_of(const worker::CodeAddress& kernel) const;
  void add_all();
  // A loop that ran in parallel is replayed so, unless a replay has found that it can't be.
  void add_for_replays(const worker::CodeAddress& kernel);
  bool replays_serially(const worker::CodeAddress& kernel) const;
  // The first that suits it, and has not been ruled out.
  SerialWay way_for(const Operation& operation) const;
  // With those before it.
  void rule_out(const worker::CodeAddress& kernel, SerialWay way);
  // Prints why its kernel was added, once for each loop in the source and way to run it.
  void announce(const Operation& operation, bool is_divided);
  void announce_this_time(const std::string& what, const std::string& why);

 private:
  bool has_all_;
  mutable std::mutex mutex_;
  std::map<worker::CodeAddress, std::string> reasons_;
  std::map<worker::CodeAddress, std::optional<Index>> in_doubt_;
  std::map<worker::CodeAddress, SerialWay> first_ways_;
  std::set<worker::CodeAddress> in_replays_;
  std::set<std::pair<std::string, bool>> announced_;
};

}  // namespace tarn::loops
