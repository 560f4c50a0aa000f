// What one interpreter's watcher tells its worker. See node/watcher/notes.hpp.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <tuple>

#include "base/os/file.hpp"
#include "node/watcher/notes.hpp"
#include "process_state/ambient/used_files.hpp"

namespace tarn::library {

class TaskNotes {
 public:
  // Reads those that have come, and adds their files to the running launch's. Throws Error if a
  // task was refused something.
  void heed(const os::Descriptor& socket);

 private:
  std::shared_ptr<ambient::FileLog> log_;                           // Of the latest launch,
  std::set<std::tuple<std::string, node::Note::Kind, bool>> seen_;  // which has these.
  // What the graph's process keeps, such as modules, may come from these. A replay must check them
  // too, as the launch that had them may have failed first.
  ambient::UsedFiles lasting_;
  std::uint64_t workspace_ = 0;
};

}  // namespace tarn::library
