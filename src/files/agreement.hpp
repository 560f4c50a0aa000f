// Whether files describe the same quantity at the same places, so that they can be joined.
#pragma once

#include <set>

#include "files/label_reader.hpp"

namespace tarn::files {

class Agreement {
 public:
  // `time` is the dimension along which the files may differ.
  Agreement(Described first, std::string time) : model_(std::move(first)), time_(std::move(time)) {}

  // Throws, with the difference, if a file does not agree with those before it.
  void check(const Described& other);

  // The labels that can't be kept: not every file has them, or they are true of one file only.
  const std::set<std::string>& unshared() const { return unshared_; }

 private:
  void check_label(const Label& label, const Field& field, const Label& other);
  void check_unread(const Described& other);

  Described model_;  // The first file, with each label that only a later one has.
  std::string time_;
  std::set<std::string> unshared_;
};

}  // namespace tarn::files
