#include "caller/library/unfit_builds.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdlib>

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

void check_linking() {
  if (!has_own_streams()) return;
  fmt::print(stderr,
             "{} holds a copy of the C++ library, which clashes with Tarn's. Nothing was run; link "
             "it without libstdc++.a and -static-libstdc++\n",
             program_invocation_short_name);
  std::_Exit(EXIT_FAILURE);
}

Status naming_unfit_build(Status status) {
  // The runtime may call the program's copy of a template, so a counter can crash it anywhere.
  const bool may_be_counters =
      status.reason == Reason::kUsedCallersMemory || status.reason == Reason::kWorkersKeepEnding;
  if (status.code != Code::kBodyFailed || &__gcov_master == nullptr || !may_be_counters)
    return status;
  return fault(status.code,
               "the program is built with -fprofile-generate or the like, whose counters can't "
               "travel. Leave the option out, or run it with TARN_DEBUG=1. Or else, {}",
               status.message);
}

}  // namespace tarn::library
