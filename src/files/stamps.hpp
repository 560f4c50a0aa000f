// What the file system shows of the files that an import reads, to tell whether they change.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// Changes when the file is replaced or written. Machines that share the file agree on it.
std::uint64_t stamp_of(const Path& file);

class Stamps {
 public:
  // Call it before the first read of a file, or of anything in a folder. It need not exist.
  void note(const Path& path);
  // Throws if the two saw a path in different states.
  void merge(const Stamps& later);

  std::size_t size() const { return stamps_.size(); }
  bool has_paths_of(const Stamps& other) const;
  // Throws if anything is not as it was noted.
  void check() const;
  // The same, without looking into folders.
  void check_briefly() const;

  TARN_FIELDS(stamps_)

 private:
  struct Stamp {
    std::uint64_t own = 0;
    std::uint64_t contents = 0;
    TARN_FIELDS(own, contents)
    bool operator==(const Stamp&) const = default;
  };

  std::map<std::string, Stamp> stamps_;
};

}  // namespace tarn::files
