#include "worker/diagnostics/backtrace.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unwind.h>

#include <filesystem>

#include "base/os/process.hpp"
#include "process_state/globals/objects.hpp"

namespace tarn::diagnostics {
namespace {

// A line is this, the module's file name unless it is the executable, and the offset.
constexpr std::string_view kFrame = "\n    in module ";
constexpr std::size_t kMostLines = 16;
constexpr std::size_t kLongestName = 120;

std::vector<std::string> split(const std::string& text, std::string_view separator) {
  return absl::StrSplit(text, std::string(separator), absl::SkipEmpty());
}

// Tarn's headers are inlined around a body, and its users needn't read them.
bool is_tarns(std::string_view function, std::string_view place) {
  return place.find("include/tarn/") != std::string_view::npos ||
         (place.starts_with("??") && function.find("tarn::detail::") != std::string_view::npos);
}

// With those that were inlined there, innermost first.
void name_frame(const std::string& frame, std::vector<std::string>& lines) {
  const std::size_t plus = frame.rfind('+');
  for (const globals::Object& object : globals::own_objects()) {
    if (object.file_name() != frame.substr(0, plus)) continue;
    std::error_code ignored;
    const Result<os::Finished> named =
        os::run({"addr2line", "-Cfie", std::filesystem::canonical(object.file(), ignored),
                 frame.substr(plus + 1)});
    if (!named.ok() || !named->succeeded) break;
    const std::vector<std::string> parts = split(named->output, "\n");
    for (std::size_t k = 0; k + 1 < parts.size(); k += 2) {
      if (is_tarns(parts[k], parts[k + 1])) continue;
      const std::string function = parts[k] == "??" ? frame : parts[k].substr(0, kLongestName);
      const std::string place = parts[k + 1].substr(0, parts[k + 1].find(" (discriminator"));
      lines.push_back(place.ends_with(":?") || place.starts_with("??")
                          ? function
                          : fmt::format("{} at {}", function, place));
    }
    return;
  }
  lines.push_back(frame);
}

}  // namespace

void Backtrace::record() {
  count_ = 0;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* argument) {
        Backtrace& self = *static_cast<Backtrace*>(argument);
        int was_interrupted = 0;
        const std::uintptr_t next = _Unwind_GetIPInfo(frame, &was_interrupted);
        self.addresses_[self.count_++] = was_interrupted != 0 ? next : next - 1;
        return self.count_ < self.addresses_.size() ? _URC_NO_REASON : _URC_END_OF_STACK;
      },
      this);
}

std::string Backtrace::text() const {
  const std::vector<globals::Object> objects = globals::own_objects();
  std::string text;
  for (const std::uintptr_t address : std::span(addresses_).first(count_)) {
    for (const globals::Object& object : objects) {
      if (object.range().holds(address))
        text += fmt::format("{}{}+{:#x}", kFrame, object.file_name(), address - object.base());
    }
  }
  return text;
}

std::string take_backtrace(std::string& cause) {
  const std::size_t first = cause.find(kFrame);
  if (first == std::string::npos) return "";
  std::vector<std::string> frames = split(cause.substr(first), kFrame);
  cause.erase(first);
  frames.erase(std::unique(frames.begin(), frames.end()), frames.end());  // A recursion's.
  std::vector<std::string> lines;
  for (std::size_t k = 0; k < frames.size() && lines.size() < kMostLines; ++k)
    name_frame(frames[k], lines);
  lines.resize(std::min(lines.size(), kMostLines));
  std::string text;
  for (const std::string& line : lines) text += "\n    in " + line;
  return text;
}

}  // namespace tarn::diagnostics
