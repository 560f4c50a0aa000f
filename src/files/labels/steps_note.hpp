// How a file records which named steps its values hold, so that none is saved in them again.
#pragma once

#include "store/client/steps.hpp"

namespace tarn::labels {

inline constexpr const char* kStepsKey = "_TarnSteps";

// Notes that are joined end to end make a note of them all.
std::string steps_note(const store::ReceiptKeys& receipts);
// Throws if it is no such note.
store::ReceiptKeys receipts_in_note(const std::string& note);

}  // namespace tarn::labels
