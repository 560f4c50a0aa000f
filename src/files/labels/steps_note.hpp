// How a file records which named steps its values hold, so that none is saved in them again.
#pragma once

#include "files/labels/variable.hpp"
#include "store/client/steps.hpp"

namespace tarn::labels {

// Notes that are joined end to end make a note of them all.
std::string steps_note(const store::ReceiptKeys& receipts);
// Throws if it is no such note.
store::ReceiptKeys receipts_in_note(const std::string& note);

// Each note's attribute has its own name, as xarray won't combine files whose attributes differ.
inline constexpr std::string_view kStepsPrefix = "_NC_tarn_steps_";
void add_steps_note(TypedAttributes& attributes, const std::string& note);
std::string steps_noted_in(const TypedAttributes& attributes);

}  // namespace tarn::labels
