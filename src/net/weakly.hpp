// Callbacks that may outlive what they refer to.
#pragma once

#include <memory>
#include <utility>

namespace tarn::net {

// Wraps `function` so that it does nothing once `owner` is gone, and holds `owner` while it runs.
template <class Owner, class Function>
auto weakly(std::weak_ptr<Owner> owner, Function function) {
  return [owner = std::move(owner), function = std::move(function)](auto&&... arguments) mutable {
    if (const auto held = owner.lock()) function(std::forward<decltype(arguments)>(arguments)...);
  };
}

// The same, as a member of an object that is not shared.
class Lifetime {
 public:
  template <class Function>
  auto guard(Function function) const {
    return weakly(std::weak_ptr(token_), std::move(function));
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace tarn::net
