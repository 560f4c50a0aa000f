#include "caller/library/loan.hpp"

#include <pthread.h>

#include <cstdint>

namespace tarn::detail {
constinit thread_local const CallersArguments* callers_arguments = nullptr;
constinit thread_local const void* const* lent_arguments = nullptr;
}  // namespace tarn::detail

namespace tarn::library {

Loan::Loan(bool keeps_pointer) {
  if (given_ == nullptr || given_->places.empty()) return;
  void* stack = nullptr;
  std::size_t bytes = 0;
  if (pthread_attr_t attributes; pthread_getattr_np(pthread_self(), &attributes) == 0) {
    pthread_attr_getstack(&attributes, &stack, &bytes);
    pthread_attr_destroy(&attributes);
  }
  for (const void* place : given_->places) {
    const bool is_local =
        reinterpret_cast<std::uintptr_t>(place) - reinterpret_cast<std::uintptr_t>(stack) < bytes;
    places_.push_back(is_local || keeps_pointer ? place : nullptr);
  }
  before_ = contents();
  detail::lent_arguments = places_.data();
}

std::vector<std::byte> Loan::contents() const {
  return places_.empty() ? std::vector<std::byte>() : given_->pack(places_.data());
}

}  // namespace tarn::library
