// Jobs. A step named "JOB/STEP" belongs to the job JOB, and one with no slash is a job by itself.
// Tarn remembers a job's saved steps, and the arrays that they wrote, until it is forgotten.
#pragma once

#include <string>

namespace tarn {

// Starts one of your jobs afresh, so that all its steps run again. It changes no array. Returns
// false if there is no such job. It can't be used inside a step.
bool forget_job(const std::string& job);

// Lets the job go on with the arrays that this program has put under its names, or removed. It
// covers no other program's changes, and never a restore or a loss: `tarn job accept` does.
// Otherwise it is like forget_job().
bool accept_job(const std::string& job);

// Like remove(), for an array that your jobs have finished with. The steps that wrote it are still
// skipped. After remove() they throw, as it may have been a result that you want made again.
bool remove_intermediate(const std::string& name);

}  // namespace tarn
