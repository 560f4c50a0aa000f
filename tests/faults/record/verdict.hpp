// Whether a record keeps the promises of docs/guarantees.md.
#pragma once

#include <string>
#include <vector>

#include "faults/record/record.hpp"

namespace tarn::faults {

// Empty if all of these hold:
// - one serial order respects real time and explains every answer, down to the audit's last reads;
// - every call whose outcome was unknown is settled, and each settlement and receipt agrees;
// - no operation threw anything but a Conflict that it was entitled to, or, in an outage or within
//   3 s of it, for lack of a majority, for the outage's full disks, or an unknown outcome;
// - nothing was answered within a total outage.
std::vector<std::string> find_violations(const Record& record);

// A table of each kind of operation, with its outcomes and its longest wait outside an outage.
std::string summarise(const Record& record);

// Whether an outage explains the attempt's error.
bool is_due_to_outage(const Record& record, const Attempt& attempt);

}  // namespace tarn::faults
