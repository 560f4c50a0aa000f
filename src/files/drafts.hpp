// Exports are written under another name, so that none is ever seen half made.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "tarn/error.hpp"

namespace tarn::files {

// A fault that came when the destination had already changed. Its message says how.
class LateFault : public Error {
 public:
  using Error::Error;
};

// Where folders can't be exchanged, an export moves the old store aside before the new one takes
// its name. If nothing has the name, this finds that store.
std::optional<std::filesystem::path> store_moved_aside(const std::filesystem::path& name);

// A file or folder that only its owner can reach, and is removed unless it is moved to its
// destination. A destination that is a link stands for what it leads to.
class Draft {
 public:
  // Puts back a store that was moved aside. Throws unless the destination is free, or may be
  // replaced.
  Draft(const std::filesystem::path& destination, bool is_folder, bool overwrite);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft();

  // Nothing is there yet.
  std::filesystem::path path() const { return folder_ / name_; }
  // Gives it a path that nobody can guess, and that any account can follow. Call it before path().
  void hide_only_by_name();

  // It takes the owner, group and permissions of what it replaces. `last_look` is called when only
  // the renaming is left, and may throw. After any fault but a LateFault, the destination is as it
  // was.
  void publish(const std::function<void()>& last_look) const;

  // For a process that is about to end without unwinding. No draft can be published afterwards.
  static void remove_all();

 private:
  // Whether there is something to replace. Throws if it may not be.
  bool check_destination() const;
  bool take_free_name() const;
  void replace() const;

  std::filesystem::path destination_;
  std::filesystem::path folder_;  // Beside the destination.
  std::string name_ = "draft";
  bool is_folder_;
  bool overwrite_;
  std::string token_;
  mutable bool may_be_published_ = false;
};

}  // namespace tarn::files
