// A loop's body and arguments, unpacked.
#pragma once

#include <deque>
#include <memory>

#include "base/buffer.hpp"
#include "process_state/globals/sealed_heap.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::worker {

// It is sealed against writes if its kernel only reads it.
class LoadedState {
 public:
  LoadedState(const detail::Kernel& kernel, Buffer packed)
      : kernel_(kernel), packed_(std::move(packed)) {
    const auto load = [&] { state_ = kernel.load(packed_.data()); };
    kernel.is_read_only ? heap_.fill(load) : load();
  }
  ~LoadedState() {
    heap_.empty([this] { kernel_.unload(state_); });
  }

  bool is_of(const detail::Kernel& kernel, const Buffer& packed) const {
    return &kernel == &kernel_ && packed == packed_;
  }
  const void* get() const { return state_; }
  const globals::SealedHeap& heap() const { return heap_; }

 private:
  const detail::Kernel& kernel_;
  const Buffer packed_;
  globals::SealedHeap heap_;
  const void* state_ = nullptr;
};

// Sealing takes four changes to the address space, so the latest small states are kept for the
// launches that repeat them. It lives on the loop's thread.
class LoadedStates {
 public:
  std::shared_ptr<const LoadedState> load(const detail::Kernel& kernel, const Buffer& packed) {
    if (!kernel.is_read_only || packed.size() > kMostKeptBytes)
      return std::make_shared<LoadedState>(kernel, packed);
    for (const auto& kept : kept_)
      if (kept->is_of(kernel, packed)) return kept;
    if (kept_.size() == kMostKept) kept_.pop_front();
    return kept_.emplace_back(
        std::make_shared<LoadedState>(kernel, Buffer::copy_of(packed.bytes())));
  }

 private:
  static constexpr std::size_t kMostKeptBytes = 4096;
  static constexpr std::size_t kMostKept = 32;

  std::deque<std::shared_ptr<const LoadedState>> kept_;
};

}  // namespace tarn::worker
