// A compiler's command line.
#pragma once

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <string>
#include <vector>

namespace tarn::cli::compiler {

using Arguments = std::vector<std::string>;

inline Arguments words(const std::string& text) {
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

inline void append(Arguments& command, const Arguments& more) {
  command.insert(command.end(), more.begin(), more.end());
}

inline Arguments with(Arguments command, const Arguments& more) {
  append(command, more);
  return command;
}

inline bool has(const Arguments& arguments, std::string_view flag) {
  return std::ranges::find(arguments, flag) != arguments.end();
}

// The first argument that fits one of the globs, or null.
inline const std::string* find(const Arguments& arguments, const std::string& globs) {
  for (const std::string& glob : words(globs)) {
    for (const std::string& argument : arguments)
      if (fnmatch(glob.c_str(), argument.c_str(), 0) == 0) return &argument;
  }
  return nullptr;
}

inline bool fits(const std::string& word, const std::string& globs) {
  return find({word}, globs) != nullptr;
}

}  // namespace tarn::cli::compiler
