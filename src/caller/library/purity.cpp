#include "caller/library/purity.hpp"

#include <absl/cleanup/cleanup.h>
#include <dlfcn.h>

#include <map>
#include <mutex>

#include "caller/resident/flat_loop.hpp"
#include "process_state/globals/heap.hpp"
#include "worker/code_address.hpp"

namespace tarn::library {
namespace {

struct KernelFacts {
  bool is_own = false;
  bool is_pure = false;
};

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
KernelFacts facts_of(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  const globals::heap::Untracked untracked;
  const absl::Cleanup keep_errno = [before = errno] { errno = before; };
  static auto& mutex = *new std::mutex;
  static auto& known = *new std::map<worker::CodeAddress, KernelFacts>;
  const worker::CodeAddress address = worker::address_of(kernel);
  const std::lock_guard lock(mutex);
  if (const auto found = known.find(address); found != known.end()) return found->second;
  return known[address] = {is_in_own_library(kernel), has_proof(kernel, packed)};
}

}  // namespace

bool is_proved_pure(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  return facts_of(kernel, packed).is_pure;
}

bool repeats_itself(const detail::Kernel& kernel, const std::vector<std::byte>& packed) {
  const KernelFacts facts = facts_of(kernel, packed);
  return facts.is_own || facts.is_pure;
}

}  // namespace tarn::library
