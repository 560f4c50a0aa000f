// Most calls that went to their data read only the block that they name. Each is first tried in a
// version of its body that knows no other, and that the compiler can therefore make much tighter.
// If it strays, it starts again.
#include "worker/frames.hpp"
#include "worker/run.hpp"

namespace tarn::worker {
namespace {

using detail::context;

constexpr std::uint64_t kTriesPerStray = 8;  // Any fewer, and a kernel stops trying.

[[gnu::noipa]] bool call_with_exit(void** exit, const detail::Kernel& kernel,
                                   const std::byte* packed) {
  if (__builtin_setjmp(exit) != 0) return false;
  kernel.call_in_window(packed);
  return true;
}

}  // namespace

bool Run::try_in_window(const detail::Kernel& kernel, const workspace::BlockKey& key,
                        const std::byte* packed) {
  const auto [slot, block] = key;
  const View* view = launch_->view(slot);
  if (kernel.call_in_window == nullptr || context.written != 0 || view == nullptr ||
      view->array->layout.is_cyclic() || view->find(block) == nullptr)
    return false;
  std::array<void*, 5> exit{};
  const auto [entry, is_new] = windows_.try_emplace(&kernel);
  WindowUse& use = entry->second;
  if (is_new) {
    examined_ = &use;
    call_with_exit(exit.data(), kernel, nullptr);
  }
  if (!use.allowed) return false;

  if (context.window.slot != slot || window_block_ != block) {
    const detail::Lattice indices = view->array->layout.indices_of(block);
    context.window = {slot, view->shifted[block], indices.first, indices.count};
    window_block_ = block;
  }
  const std::uint64_t allocations = globals::heap::allocations;
  strand_.window_exit = exit.data();
  entering_window = true;
  ++use.tries;
  if (call_with_exit(exit.data(), kernel, packed)) return true;

  drop_writes();
  drop_increments();
  if (!is_in_shipped_call()) strand_.piece->party->forget_own_elements(strand_.position);
  context.written = 0;
  // What the body had allocated is lost, which must not happen often.
  use.allowed = ++use.strays * kTriesPerStray <= use.tries + kTriesPerStray &&
                allocations == globals::heap::allocations;
  return false;
}

void Run::examine_window(const void* return_address) {
  examined_->allowed =
      is_bare_frame(return_address, reinterpret_cast<const void*>(&call_with_exit));
}

void Run::leave_window() { __builtin_longjmp(strand_.window_exit, 1); }

}  // namespace tarn::worker
