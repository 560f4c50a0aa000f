// The folders of a shared file system in which a node imports and exports for each user.
#pragma once

#include <string>
#include <vector>

#include "base/os/file.hpp"

namespace tarn::node {

// A rule is FOLDER, for everybody, or USER=FOLDER. In the folder, {user} stands for the user's
// name. This gives what is wrong with one, or nothing.
std::string flaw_in_folder_rule(const std::string& rule);

// The operator, whose name is empty, has everybody's. No link in these paths may be followed, as a
// user could have made it.
std::vector<os::Path> folders_of(const std::string& user, const std::vector<std::string>& rules);

}  // namespace tarn::node
