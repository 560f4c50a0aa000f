#include "worker/code_address.hpp"

#include "process_state/globals/objects.hpp"

namespace tarn::worker {
namespace {

// The first module that `is_it` accepts. That is nearly always the executable, which is quick.
template <class Test>
std::optional<globals::Range> find_module(Test is_it) {
  static const globals::Range kExecutable = globals::loaded_objects().front().range();
  if (is_it(kExecutable)) return kExecutable;
  const std::vector<globals::Range> all = globals::modules();
  const auto found = std::ranges::find_if(all, is_it);
  return found != all.end() ? std::optional(*found) : std::nullopt;
}

}  // namespace

CodeAddress address_of(const detail::Kernel& kernel) {
  const globals::Address address = globals::address_of(&kernel);
  const auto module =
      find_module([&](const globals::Range& range) { return range.holds(address); });
  TARN_CHECK(module.has_value());
  return {module->id, address - module->begin};
}

Result<const detail::Kernel*> kernel_at(const CodeAddress& address) {
  const auto module =
      find_module([&](const globals::Range& range) { return range.id == address.module; });
  if (module && address.offset < module->size())
    return reinterpret_cast<const detail::Kernel*>(module->begin + address.offset);
  return fault(
      Code::kInvalid,
      "the body is in a shared library that a node lacks, or has in another build. Link "
      "that code into the program itself. In Python, the library is Tarn's own, so install "
      "the package from the very build that the nodes run");
}

}  // namespace tarn::worker
