#include "files/utf8.hpp"

#include <absl/strings/str_replace.h>
#include <iconv.h>

#include <memory>

namespace tarn::files {
namespace {

// Leaves the lines as they are unless all can be converted.
bool convert(labels::Strings& lines, const std::string& encoding) {
  iconv_t opened = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(opened) == -1) return false;
  const std::unique_ptr<void, int (*)(iconv_t)> converter(opened, iconv_close);
  labels::Strings converted;
  for (std::string& line : lines) {
    std::string result(4 * line.size(), '\0');
    char* from = line.data();
    char* to = result.data();
    std::size_t left = line.size();
    std::size_t room = result.size();
    if (iconv(opened, &from, &left, &to, &room) == static_cast<std::size_t>(-1) ||
        iconv(opened, nullptr, nullptr, &to, &room) == static_cast<std::size_t>(-1))
      return false;
    converted.push_back(result.substr(0, result.size() - room));
  }
  lines = std::move(converted);
  return true;
}

}  // namespace

bool convert_to_utf8(labels::Strings& lines, const std::string& encoding) {
  // Files have Python's names, such as "latin-1" and "utf_8".
  if (convert(lines, encoding.empty() ? "UTF-8" : encoding) ||
      (!encoding.empty() && convert(lines, absl::StrReplaceAll(encoding, {{"-", ""}, {"_", ""}}))))
    return true;
  if (convert(lines, "UTF-8")) return true;
  convert(lines, "ISO-8859-1");
  return false;
}

}  // namespace tarn::files
