#include "process_state/capture.hpp"

#include "process_state/ambient/fortran.hpp"
#include "process_state/globals/globals.hpp"

namespace tarn::process_state {

void watch_program(openmp::RunRegion run) {
  ambient::watch_fortran_options();
  openmp::hook_own_modules(run);
}

ambient::Settings capture_settings() {
  ambient::Settings settings = ambient::Settings::capture();
  openmp::describe_teams(settings);
  return settings;
}

Variables::Variables(bool travel) : travel_(travel) { capture_again(); }

void Variables::add_to(ambient::ThreadState& thread) const {
  thread.team = team_;
  // Which libraries' thread_local variables travel is settled with the statics.
  if (travel_) thread.thread_locals = ambient::capture_thread_locals();
}

void Variables::capture_again() {
  if (travel_) statics_ = globals::capture(roots_);
}

bool Variables::add_tables() { return replace(globals::capture_more_than(statics_, roots_)); }

bool Variables::add_memory() { return replace(globals::capture_more_after(statics_, roots_)); }

Status Variables::add_libraries(const std::string& names) {
  Result<Buffer> with = globals::capture_with(names, statics_, roots_);
  if (with.ok()) statics_ = std::move(*with);
  return with.status();
}

bool Variables::replace(std::optional<Buffer> statics) {
  if (statics) statics_ = std::move(*statics);
  return statics.has_value();
}

}  // namespace tarn::process_state
