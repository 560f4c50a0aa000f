#include "caller/library/handlers.hpp"

#include <cxxabi.h>
#include <unwind.h>

#include <cstdint>
#include <memory>
#include <new>

#include "tarn/error.hpp"

extern "C" _Unwind_Reason_Code __gxx_personality_v0(int version, _Unwind_Action actions,
                                                    _Unwind_Exception_Class kind,
                                                    _Unwind_Exception* exception,
                                                    _Unwind_Context* frame);

namespace tarn::library {
namespace {

struct HandlerSearch {
  _Unwind_Exception* exception = nullptr;
  std::uintptr_t goal = 0;
  bool is_below_goal = false;
  bool has_handler = false;  // The latest frame. Only the next shows whether that was the goal's.
  bool has_arrived = false;
};

_Unwind_Reason_Code look_for_handler(_Unwind_Context* frame, void* argument) {
  HandlerSearch& search = *static_cast<HandlerSearch*>(argument);
  if (_Unwind_GetCFA(frame) > search.goal) {
    search.has_arrived = search.is_below_goal;
    return _URC_END_OF_STACK;
  }
  if (search.has_handler) return _URC_END_OF_STACK;
  search.is_below_goal = true;
  search.has_handler = __gxx_personality_v0(1, _UA_SEARCH_PHASE, search.exception->exception_class,
                                            search.exception, frame) != _URC_CONTINUE_UNWIND;
  return _URC_NO_REASON;
}

}  // namespace

bool would_error_reach(const void* local) {
  const std::unique_ptr<void, void (*)(void*)> memory(abi::__cxa_allocate_exception(sizeof(Error)),
                                                      abi::__cxa_free_exception);
  abi::__cxa_init_primary_exception(memory.get(), const_cast<std::type_info*>(&typeid(Error)),
                                    nullptr);
  const Error* const error = new (memory.get()) Error("");
  // The ABI puts the unwinder's header just before the object.
  HandlerSearch search{static_cast<_Unwind_Exception*>(memory.get()) - 1,
                       reinterpret_cast<std::uintptr_t>(local)};
  _Unwind_Backtrace(look_for_handler, &search);
  std::destroy_at(error);
  return search.has_arrived;
}

}  // namespace tarn::library
