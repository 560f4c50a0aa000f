// In the program: takes what a body can use without being handed it, for install.hpp.
#pragma once

#include "process_state/ambient/openmp.hpp"
#include "process_state/ambient/settings.hpp"

namespace tarn::process_state {

// Once, before main. OpenMP's regions are then left to `run`.
void watch_program(openmp::RunRegion run);

// The calling thread's and its process's. It comes before the runtime sets errno.
ambient::Settings capture_settings();

// The program's variables at one launch. At first they leave out what most bodies don't need.
class Variables {
 public:
  // They don't travel from a program whose workers are another executable.
  explicit Variables(bool travel);

  const Buffer& statics() const { return statics_; }
  // Adds the thread_local ones, of the calling thread and of its OpenMP team.
  void add_to(ambient::ThreadState& thread) const;

  // Another thread may have changed them.
  void capture_again();
  // After a worker has missed something. These add it to all later captures too, if they can.
  bool add_tables();
  bool add_memory();
  Status add_libraries(const std::string& names);

 private:
  bool replace(std::optional<Buffer> statics);

  const bool travel_;
  const ambient::TeamValues team_ = ambient::TeamValues::capture();
  const std::vector<globals::Range> roots_ = team_.places();
  Buffer statics_;
};

}  // namespace tarn::process_state
