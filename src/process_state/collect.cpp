#include "process_state/collect.hpp"

#include "process_state/ambient/fortran_units.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::process_state {

const char* cause_to_run_in_program(const ambient::Settings& installed) {
  if (!ambient::have_lasting_formats(installed.process.formats) && ambient::have_formats_changed())
    return "its body changes the format of std::cout, std::cerr or std::clog, which the next "
           "iteration would print in. Set it in main, or print with std::printf";
  if (ambient::has_name_changed())
    return "its body assigns program_invocation_name or the like. Do that in main";
  return ambient::have_bodies_opened_units() ? ambient::kOpensUnit : ambient::threads_cause();
}

Status needs_serial(const void* written) {
  if (globals::system_library_at(globals::address_of(written)) != nullptr)
    return fault(Code::kNeedsSerial, "its body writes {}. {}", globals::describe(written),
                 globals::kCureForLibrary);
  return fault(Code::kNeedsSerial,
               "its body writes {}. To keep it parallel, make scratch space local "
               "(in Fortran, compile with -frecursive), fill tables before the loop, and count "
               "with reduce",
               globals::describe(written));
}

Result<std::optional<Collected>> collect(bool is_single_call) {
  std::optional<ambient::Left> left = ambient::take_left();
  if (!left) return std::optional<Collected>();
  left->places.is_of_call = is_single_call;
  Result<Buffer> written = globals::written(left->places);
  if (!written.ok()) return written.status();
  return std::optional(Collected{std::move(*left), std::move(*written)});
}

}  // namespace tarn::process_state
