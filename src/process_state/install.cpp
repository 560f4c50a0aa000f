#include "process_state/install.hpp"

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/fortran_units.hpp"
#include "process_state/ambient/redirects.hpp"

namespace tarn::process_state {
namespace {

// That of all launches which are not over.
std::optional<ambient::ProcessState> process_in_use;

}  // namespace

void watch_worker(openmp::RunRegion run) {
  openmp::hook_own_modules(run);
  ambient::redirect_own_modules();
}

bool is_installed(const ambient::Settings& settings, const Buffer& variables,
                  globals::Access access) {
  return !ambient::have_bodies_opened_units() && !ambient::has_stranded_threads() &&
         !ambient::has_read_input() && !ambient::have_formats_changed() &&
         !ambient::has_name_changed() && ambient::threads_cause() == nullptr &&
         process_in_use == settings.process && globals::is_applied(variables, access);
}

Status install(const ambient::Settings& settings, const Buffer& variables, globals::Access access) {
  // Nothing else can stop them. The caller starts another worker.
  if (!ambient::forget_stranded_threads()) std::_Exit(EXIT_FAILURE);
  ambient::close_bodies_units();
  ambient::forget_input_reads();
  ambient::restore_formats();
  ambient::restore_name();
  ambient::note_threads_cause(nullptr);
  process_in_use = settings.process;
  return globals::apply(variables, access);
}

}  // namespace tarn::process_state
