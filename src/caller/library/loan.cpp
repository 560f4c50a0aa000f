#include "caller/library/loan.hpp"

namespace tarn::detail {
constinit thread_local const CallersArguments* callers_arguments = nullptr;
constinit thread_local const void* const* lent_arguments = nullptr;
}  // namespace tarn::detail
