// What a restore by name does for the marks of Python's steps.
#pragma once

#include "cli/backup/steps.hpp"

namespace tarn::cli {

// Before format 6 a Python step left only its mark. If that stays in the backup, the step gets a
// receipt in each array that it may have saved.
Status note_missing_marks(StoreConnection& store, const backup::Contents& contents,
                          const Restored& restored, const Arrays& present);

// Notes on the marks of Python's steps which of them the restore takes back, or may.
Status undo_later_steps(StoreConnection& store, const backup::Manifest& manifest,
                        const Arrays& chosen, const std::vector<std::string>& selected,
                        const Arrays& present);

}  // namespace tarn::cli
