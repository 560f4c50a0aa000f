// What a restore by name does for the marks of Python's steps.
#pragma once

#include "cli/backup/restored_places.hpp"

namespace tarn::cli {

// Before format 6 a Python step left only its mark. If that stays in the backup, the step gets a
// receipt in each array that it may have saved.
Status note_missing_marks(StoreConnection& store, const backup::Contents& contents,
                          const Restored& restored, const Arrays& present);

// The backup's marks that must come back with the chosen arrays, under names that are free.
Result<Arrays> marks_to_restore(StoreConnection& store, const backup::Contents& contents,
                                const Arrays& chosen, const std::vector<std::string>& selected,
                                const Arrays& present);

// Notes on the cluster's marks which steps a restore takes back, or may. That can't be done at the
// moment at which its arrays appear, so those steps throw from begin() until end().
class MarkReview {
 public:
  explicit MarkReview(StoreConnection& store) : store_(store) {}

  Status begin(const backup::Manifest& manifest, const Arrays& chosen,
               const std::vector<std::string>& selected, const Arrays& present);
  Status end(bool are_arrays_restored);

 private:
  StoreConnection& store_;
  std::vector<std::pair<store::Placed, LaterSteps::Fate>> marks_;
};

}  // namespace tarn::cli
