#include "node/user_folders.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace tarn::node {
namespace {

constexpr const char* kUsersName = "{user}";

std::pair<std::string, std::string> user_and_folder_in(const std::string& rule) {
  if (rule.starts_with('/')) return {"", rule};
  return absl::StrSplit(rule, absl::MaxSplits('=', 1));
}

bool has_dots(const os::Path& path) {
  return std::ranges::any_of(path, [](const os::Path& one) { return one == "." || one == ".."; });
}

}  // namespace

std::string flaw_in_folder_rule(const std::string& rule) {
  const std::string folder = user_and_folder_in(rule).second;
  if (!folder.starts_with('/') || has_dots(folder))
    return fmt::format(R"("{}" is not FOLDER or USER=FOLDER, with the folder's full path)", rule);
  if (absl::StrReplaceAll(folder, {{kUsersName, ""}}).find('{') != std::string::npos)
    return fmt::format(R"(in "{}", only {} may be in braces)", rule, kUsersName);
  return {};
}

std::vector<os::Path> folders_of(const std::string& user, const std::vector<std::string>& rules) {
  std::vector<os::Path> folders;
  for (const std::string& rule : rules) {
    auto [holder, text] = user_and_folder_in(rule);
    if (const std::size_t name = text.find(kUsersName); user.empty() && name != std::string::npos)
      text.resize(text.rfind('/', name) + 1);
    const os::Path folder = absl::StrReplaceAll(text, {{kUsersName, user}});
    if ((holder.empty() || user.empty() || holder == user) && !has_dots(folder))
      folders.push_back((folder / "").lexically_normal().parent_path());
  }
  return folders;
}

}  // namespace tarn::node
