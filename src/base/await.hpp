// Lets an ordinary thread wait for an operation that runs on an event loop.
#pragma once

#include <future>
#include <memory>

#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn {

// Runs `start(done)` on the loop, and returns what it passes to `done`. Never call it on the loop.
template <class T = Nothing, class Start>
Result<T> await(Scheduler& loop, Start start) {
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  loop.post([promise, start = std::move(start)]() mutable {
    start(Done<T>([promise](Result<T> result) { promise->set_value(std::move(result)); }));
  });
  return future.get();
}

}  // namespace tarn
