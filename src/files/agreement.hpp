// Whether files describe the same quantity at the same places, so that they can be joined.
#pragma once

#include <set>

#include "files/label_reader.hpp"

namespace tarn::files {

// Such as the time at which each file's forecast began, or ERA5's edition of each month.
bool describes_one_file(const std::string& name);
// Whether values can't be appended if they have other elements for this label. A single time, for
// one, is true of a single file.
bool says_where(const Field& field, const std::string& name);

class Agreement {
 public:
  // `time` is the dimension along which the files may differ.
  explicit Agreement(std::string time) : time_(std::move(time)) {}

  // Throws, with two names and the difference, if a file does not agree with one before it.
  void add(const std::string& name, const Described& file);

  const Field& first() const { return witnesses_.front().second.field; }
  // The labels that can't be kept: not every file has them, or they are true of one file only.
  const std::set<std::string>& unshared() const { return unshared_; }

 private:
  void compare(const Described& one, const Described& other);
  void compare_label(const Field& one, const Field& other, const std::string& name);
  void compare_formulas(const Field& one, const Field& other, const std::string& name) const;

  std::string time_;
  // Each file that was the first to speak of some topic. The others only repeat these.
  std::vector<std::pair<std::string, Described>> witnesses_;
  std::set<std::string> topics_;
  std::set<std::string> unshared_;
};

}  // namespace tarn::files
