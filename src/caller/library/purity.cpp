#include "caller/library/purity.hpp"

#include <absl/cleanup/cleanup.h>
#include <dlfcn.h>

#include <limits>
#include <map>
#include <mutex>

#include "caller/resident/flat_loop.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/reach.hpp"
#include "worker/code_address.hpp"

namespace tarn::library {
namespace {

struct KernelFacts {
  bool is_own = false;
  bool is_pure = false;
  std::vector<globals::Pointers> followed;  // The globals from which a pure body follows pointers.
};

// Set while a kernel is asked for its proof.
constinit thread_local std::vector<globals::Pointers>* being_named = nullptr;

bool is_in_own_library(const detail::Kernel& kernel) {
  Dl_info module{};
  if (dladdr(&kernel, &module) == 0) return false;
  const std::string_view path = module.dli_fname;
  return path.ends_with("/libtarn.so") || path.ends_with("/libtarn_dynamic.so");
}

bool has_proof(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  if (kernel.has_pure_sweep != nullptr) return kernel.has_pure_sweep(nullptr);
  if (kernel.flat == nullptr) return false;
  const std::unique_ptr<const void, void (*)(const void*)> state(kernel.load(packed.data()),
                                                                 kernel.unload);
  return resident::FlatLoop::is_pure(kernel, state.get());
}

// The table is never destroyed, as a destructor of the program's may still run a loop.
const KernelFacts& facts_of(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  const globals::heap::Untracked untracked;
  const absl::Cleanup keep_errno = [before = errno] { errno = before; };
  static auto& mutex = *new std::mutex;
  static auto& known = *new std::map<worker::CodeAddress, KernelFacts>;
  const worker::CodeAddress address = worker::address_of(kernel);
  const std::lock_guard lock(mutex);
  if (const auto found = known.find(address); found != known.end()) return found->second;
  KernelFacts facts{.is_own = is_in_own_library(kernel)};
  being_named = &facts.followed;
  const absl::Cleanup at_end = [] { being_named = nullptr; };
  facts.is_pure = has_proof(kernel, packed);
  return known[address] = std::move(facts);
}

}  // namespace

// The compiler's plugin writes the calls.
extern "C" void tarn_flat_follows(const void* variable, Index offset, Index bytes,
                                  Index depth) noexcept {
  const globals::Address first = globals::address_of(variable) + offset;
  // One of unknown size has more than is worth looking through.
  const globals::Address size = bytes >= 0 ? bytes : std::numeric_limits<std::int32_t>::max();
  if (being_named != nullptr)
    being_named->push_back({{first, first + size}, static_cast<int>(depth)});
}

bool does_here_as_on_workers(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  const KernelFacts& facts = facts_of(kernel, packed);
  return facts.is_pure && globals::lead_to_what_travels(facts.followed);
}

bool repeats_itself(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  const KernelFacts& facts = facts_of(kernel, packed);
  return facts.is_own || facts.is_pure;
}

}  // namespace tarn::library
