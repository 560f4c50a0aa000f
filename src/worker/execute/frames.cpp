#include "worker/execute/frames.hpp"

#include <unwind.h>

#include <cstdint>

namespace tarn::worker {
namespace {

struct Search {
  std::uintptr_t return_address = 0;
  std::uintptr_t caller = 0;
  bool found = false;
  bool bare = false;
};

_Unwind_Reason_Code examine(_Unwind_Context* frame, void* argument) {
  Search& search = *static_cast<Search*>(argument);
  if (search.found) {
    search.bare = _Unwind_GetRegionStart(frame) == search.caller;
    return _URC_END_OF_STACK;
  }
  search.found = _Unwind_GetIP(frame) == search.return_address;
  const bool has_table = search.found && _Unwind_GetLanguageSpecificData(frame) != nullptr;
  return has_table ? _URC_END_OF_STACK : _URC_NO_REASON;
}

}  // namespace

bool is_bare_frame(const void* return_address, const void* caller) {
  Search search{reinterpret_cast<std::uintptr_t>(return_address),
                reinterpret_cast<std::uintptr_t>(caller)};
  _Unwind_Backtrace(examine, &search);
  return search.bare;
}

}  // namespace tarn::worker
