// Turns the faults that a test can't go on after into exceptions.
#pragma once

#include <stdexcept>
#include <utility>

#include "base/status.hpp"

namespace tarn::faults {

inline void require(const Status& status) {
  if (!status.ok()) throw std::runtime_error(status.message);
}

template <class T>
T value_of(Result<T> result) {
  require(result.status());
  return std::move(*result);
}

}  // namespace tarn::faults
