// Which of a program's kernels run serially: on one thread of one worker, in index order.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "caller/loops/operation.hpp"

namespace tarn::loops {

// Whether an environment variable is set, and not to 0.
bool is_set(const char* variable);

// Any thread may call it.
class SerialKernels {
 public:
  // TARN_SERIAL says whether all kernels are among them.
  SerialKernels();

  bool has(const worker::CodeAddress& kernel) const;
  void add(const worker::CodeAddress& kernel, std::string why);
  void add_all();
  // Prints why its kernel was added, once for each loop in the source.
  void announce(const Operation& operation);

 private:
  bool has_all_;
  mutable std::mutex mutex_;
  std::map<worker::CodeAddress, std::string> reasons_;
  std::set<std::string> announced_;
};

}  // namespace tarn::loops
