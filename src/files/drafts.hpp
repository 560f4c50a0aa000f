// Exports are written under another name, so that none is ever seen half made.
#pragma once

#include <filesystem>

namespace tarn::files {

// A file or folder beside its destination, which is removed unless it is moved there.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& destination);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft();

  const std::filesystem::path& path() const { return path_; }
  void publish(bool overwrite) const;

  static void check_destination(const std::filesystem::path& path, bool overwrite);
  // For a process that is about to end without unwinding. No draft can be published afterwards.
  static void remove_all();

 private:
  std::filesystem::path destination_;
  std::filesystem::path path_;
};

}  // namespace tarn::files
