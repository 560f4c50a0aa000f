// Most calls that went to their data read only the block that they name. Each is first tried in a
// version of its body that knows no other, and that the compiler can therefore make much tighter.
// If it strays, it starts again.
#include "tarn/detail/vectors.hpp"
#include "worker/frames.hpp"
#include "worker/run.hpp"

namespace tarn::worker {
namespace {

using detail::context;
using detail::Version;

constexpr std::uint64_t kTriesPerStray = 8;  // Any fewer, and a kernel stops trying.

[[gnu::noipa]] bool call_with_exit(void** exit, void (*call)(const std::byte*),
                                   const std::byte* packed) {
  if (__builtin_setjmp(exit) != 0) return false;
  call(packed);
  return true;
}

}  // namespace

// False if it left the window.
bool Run::run_version(Version version, void (*call)(const std::byte*), const std::byte* packed) {
  std::array<void*, 5> exit{};
  strand_.window_exit = exit.data();
  entering = version;
  const bool ended = call_with_exit(exit.data(), call, packed);
  entering = Version::kGeneral;  // A version with nothing left in it has not asked.
  return ended;
}

bool Run::try_unchecked(const detail::WindowCalls& calls, WindowUse& use, const std::byte* packed) {
  context.window.excess = {};
  use.is_traceable = run_version(Version::kTraced, calls.traced, packed);
  return use.is_traceable && std::ranges::min(context.window.excess) >= detail::Window::Excess{} &&
         run_version(Version::kUnchecked, calls.unchecked, packed);
}

bool Run::try_in_window(const detail::Kernel& kernel, const workspace::BlockKey& key,
                        const std::byte* packed) {
  const auto [slot, block] = key;
  const View* view = launch_->view(slot);
  if (kernel.in_window == nullptr || !ambient_.may_move() || context.written != 0 ||
      view == nullptr || view->array->layout.is_cyclic() || view->find(block) == nullptr)
    return false;
  const detail::WindowCalls& calls = *kernel.in_window;
  const auto [entry, is_new] = windows_.try_emplace(&kernel);
  WindowUse& use = entry->second;
  if (is_new) {
    examined_ = &use;
    run_version(Version::kGeneral, calls.windowed, nullptr);
    use.is_traceable = use.allowed && detail::vector_level() > 0 &&
                       run_version(Version::kUnchecked, calls.prove_pure, packed);
  }
  if (!use.allowed) return false;

  if (context.window.slot != slot || window_block_ != block) {
    const detail::Lattice indices = view->array->layout.indices_of(block);
    context.window = {slot, view->find(block), view->array->layout.shift_of(block), indices.first,
                      indices.count};
    window_block_ = block;
  }
  const std::uint64_t allocations = globals::heap::allocations;
  ++use.tries;
  if (use.is_traceable && try_unchecked(calls, use, packed)) return true;
  if (!use.is_traceable && run_version(Version::kWindowed, calls.windowed, packed)) return true;

  ambient_.note_move();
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
