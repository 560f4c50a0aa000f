#include "caller/loops/same_files.hpp"

#include <fmt/format.h>
#include <unistd.h>

namespace tarn::loops {
namespace {

// By path, two machines on which the file is not known to be alike.
std::map<std::string, std::string> unlike_files(const worker::StampFiles& asked,
                                                const FilesByNode& found, bool is_for_tasks) {
  std::map<std::string, std::pair<NodeId, ambient::UsedFile>> first;
  std::map<std::string, std::string> unlike;
  for (const auto& [node, files] : found) {
    for (const ambient::UsedFile& file : files) {
      const auto& [other, others] = first.try_emplace(file.path, node, file).first->second;
      if (node != other && !are_alike(file, others))
        unlike.emplace(file.path, fmt::format("nodes {} and {}", number(other), number(node)));
    }
  }
  for (const ambient::UsedFile& own : asked.answer()) {
    const auto& [node, file] = first[own.path];
    if ((is_for_tasks || (own.stamp != 0 && file.stamp != 0)) && !are_alike(own, file))
      unlike.emplace(own.path, fmt::format("node {} and the program's machine", number(node)));
  }
  return unlike;
}

}  // namespace

worker::Outcome expect_same_files(const ambient::UsedFiles& used, const AskForStamps& ask) {
  std::map<std::string, std::string> doubtful;
  bool is_for_tasks = false;
  for (const ambient::UsedFile& file : used) {
    is_for_tasks |= file.by != ambient::UsedBy::kBody;
    if (file.by != ambient::UsedBy::kTaskInVain) {
      if (!doubtful.contains(file.path) && !is_alike_here(file)) doubtful.try_emplace(file.path);
    } else if (::access(file.path.c_str(), R_OK) == 0) {
      return {.status = fault(Code::kInvalid,
                              "a task could not read \"{}\", though its program can. Read it "
                              "there, or give its full path in a shared folder that the operator "
                              "names in `tarn node --allow-read`",
                              file.path)};
    }
  }
  for (const bool whole : {false, true}) {
    if (doubtful.empty()) break;
    worker::StampFiles request{.whole = whole};
    for (const auto& [path, machines] : doubtful) request.paths.push_back(path);
    FilesByNode found;
    if (worker::Outcome asked = ask(request, found); !asked.status.ok()) return asked;
    doubtful = unlike_files(request, found, is_for_tasks);
  }
  if (doubtful.empty()) return {};
  const auto& [path, machines] = *doubtful.begin();
  return {.status = fault(Code::kInvalid,
                          "{} used \"{}\", which differs between {}, so where it ran would "
                          "change its output. Give every machine the same file, or read it in {} "
                          "and pass its contents as an argument",
                          is_for_tasks ? "a task" : "the body", path, machines,
                          is_for_tasks ? "your program" : "main")};
}

}  // namespace tarn::loops
