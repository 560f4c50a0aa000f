// Refuses a loop whose bodies would have found other files on other machines.
#pragma once

#include <functional>
#include <map>

#include "worker/outcome.hpp"
#include "worker/stamp_files.hpp"

namespace tarn::loops {

using FilesByNode = std::map<NodeId, worker::StampFiles::Reply>;
// Asks every node that could have run the bodies.
using AskForStamps = std::function<worker::Outcome(const worker::StampFiles&, FilesByNode&)>;

// A file that the bodies found as this machine has it passes, and nobody is asked. Any other must
// be alike on all the nodes, and here too if it is here. So only one version can ever pass.
// A task's must also be here if it is there, and there if it is here.
worker::Outcome expect_same_files(const ambient::UsedFiles& used, const AskForStamps& ask);

}  // namespace tarn::loops
