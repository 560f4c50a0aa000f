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

// Any thread may call it.
class SerialKernels {
 public:
  // TARN_SERIAL says whether all kernels are among them.
  SerialKernels();

  bool has(const worker::CodeAddress& kernel) const;
  bool has_all() const;
  std::optional<std::string> reason_for(const worker::CodeAddress& kernel) const;
  void add(const worker::CodeAddress& kernel, std::string why);
  void add_all();
  // Whether to try it in segments, as worker/segments.hpp describes.
  bool may_divide(const Operation& operation) const;
  void keep_whole(const worker::CodeAddress& kernel);
  // Prints why its kernel was added, once for each loop in the source and way to run it.
  void announce(const Operation& operation, bool is_divided);

 private:
  bool has_all_;
  mutable std::mutex mutex_;
  std::map<worker::CodeAddress, std::string> reasons_;
  std::set<worker::CodeAddress> whole_;
  std::set<std::pair<std::string, bool>> announced_;
};

}  // namespace tarn::loops
