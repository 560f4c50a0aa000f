// How a named step begins. The catalog keeps its job's ledger: see docs/internals/named-steps.md.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "caller/loops/program.hpp"
#include "caller/loops/step.hpp"
#include "store/catalog/jobs.hpp"

namespace tarn::library {

// Each has its own names for steps.
enum class Language : std::uint8_t { kCpp, kPython };

// Empty if the step is to be skipped. Throws if it can be neither skipped nor run.
std::optional<catalog::NamedStep> begin_named(loops::Program& program, const std::string& name,
                                              Language language = Language::kCpp);

// Once its closure has run. Handles below `first_slot` are older than the step.
void note_uses(loops::Program& program, const std::set<ArrayId>& written, const loops::StepLog& log,
               loops::Slot first_slot, catalog::NamedStep& step);

}  // namespace tarn::library
