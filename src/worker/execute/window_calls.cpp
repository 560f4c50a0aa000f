#include "worker/execute/window_calls.hpp"

#include "tarn/detail/vectors.hpp"
#include "worker/execute/frames.hpp"
#include "worker/execute/guard_page.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

using detail::context;

constexpr std::uint64_t kTriesPerStray = 8;  // Any fewer, and a kernel stops trying.

[[gnu::noipa]] bool call_window_with_exit(void** exit, void (*call)(const std::byte*),
                                          const std::byte* packed) {
  if (__builtin_setjmp(exit) != 0) return false;
  call(packed);
  return true;
}

}  // namespace

// False if it left the window.
bool WindowCalls::run_version(void (*call)(const std::byte*), const std::byte* packed) {
  std::array<void*, 5> exit{};
  thread_.fibers().state().window_exit = exit.data();
  return call_window_with_exit(exit.data(), call, packed);
}

bool WindowCalls::try_unchecked(const detail::WindowCalls& calls, WindowUse& use,
                                const std::byte* packed) {
  context.window.excess = {};
  use.is_traceable = run_version(calls.traced, packed);
  return use.is_traceable && std::ranges::min(context.window.excess) >= detail::Window::Excess{} &&
         run_version(calls.unchecked, packed);
}

bool WindowCalls::try_call(const detail::Kernel& kernel, const workspace::BlockKey& key,
                           const std::byte* packed) {
  const auto [slot, block] = key;
  const View* view = thread_.launch().blocks().view(slot);
  if (kernel.in_window == nullptr ||
      exact::tells_versions_apart(thread_.launch().message().job.ambient.thread.modes) ||
      !thread_.ambient().may_move() || context.written != 0 || view == nullptr ||
      view->array->layout.is_cyclic() || view->find(block) == nullptr)
    return false;
  const detail::WindowCalls& calls = *kernel.in_window;
  const auto [entry, is_new] = uses_.try_emplace(&kernel);
  WindowUse& use = entry->second;
  if (is_new) {
    examined_ = &use;
    context.window.guard_page.values = guard_page();
    run_version(calls.windowed, nullptr);
    use.is_traceable =
        use.allowed && detail::vector_level() > 0 && run_version(calls.prove_pure, packed);
  }
  if (!use.allowed) return false;

  if (context.window.slot != slot || block_ != block) {
    const detail::Lattice indices = view->array->layout.indices_of(block);
    context.window = {slot, view->find(block), view->array->layout.shift_of(block), indices.first,
                      indices.count};
    context.window.guard_page.values = guard_page();
    block_ = block;
  }
  const std::uint64_t allocations = globals::heap::allocations;
  ++use.tries;
  if (use.is_traceable && try_unchecked(calls, use, packed)) return true;
  if (!use.is_traceable && run_version(calls.windowed, packed)) return true;

  thread_.ambient().note_move();
  thread_.writes().drop_all();
  context.written = 0;
  // What the body had allocated is lost, which must not happen often.
  use.allowed = ++use.strays * kTriesPerStray <= use.tries + kTriesPerStray &&
                allocations == globals::heap::allocations;
  return false;
}

void WindowCalls::examine_window(const void* return_address) {
  examined_->allowed =
      is_bare_frame(return_address, reinterpret_cast<const void*>(&call_window_with_exit));
}

void WindowCalls::leave_window() { __builtin_longjmp(thread_.fibers().state().window_exit, 1); }

}  // namespace tarn::worker
