// Finds and reads the variables that describe another: its coordinates, and those that it names.
#pragma once

#include "files/dataset.hpp"
#include "files/warnings.hpp"
#include "tarn/files.hpp"

namespace tarn::files {

constexpr Index kMostLabelBytes = Index{256} << 20;

// A field as one file has it.
struct Described {
  Field field;
  // The dimensions of each label that is neither numbers nor text that can be read.
  std::map<std::string, std::vector<std::string>> unread;
  std::map<std::string, std::string> paths;  // Where the file has each label.
  TARN_FIELDS(field, unread, paths)
};

// Gives `decoded`, which describes `main`, its labels and its file's attributes. All of them move
// to one group, and references follow. Warns of each label that the file has but can't be kept.
Described read_labels(const Reader& reader, const Stored& main, Variable decoded,
                      const Readings& readings, Warnings& warnings);

}  // namespace tarn::files
