#include "caller/library/unfit_builds.hpp"

#include <algorithm>

#include "process_state/globals/objects.hpp"

// Null unless the program counts for a profile.
extern "C" [[gnu::weak]] char __gcov_master;

namespace tarn::library {
namespace {

bool has_own_streams() {
  const globals::Object program = globals::loaded_objects().front();
  return std::ranges::any_of(program.symbols(), [&](const Elf64_Sym& symbol) {
    return symbol.st_shndx != SHN_UNDEF &&
           program.name_of(symbol).starts_with("_ZNSt8ios_base4InitC");
  });
}

}  // namespace

Status naming_unfit_build(Status status) {
  if (status.code != Code::kBodyFailed) return status;
  if (status.reason == Reason::kWorkersKeepEnding && has_own_streams())
    return fault(status.code,
                 "the program is linked with -static-libstdc++, and that copy of the C++ library "
                 "clashes with Tarn's. Leave the option out. So {}",
                 status.message);
  if (&__gcov_master != nullptr && status.reason == Reason::kUsedCallersMemory)
    return fault(status.code,
                 "the program is built with -fprofile-generate or the like, whose counters can't "
                 "travel. Leave the option out, or run it with TARN_DEBUG=1. Or else, {}",
                 status.message);
  return status;
}

}  // namespace tarn::library
