#include "net/config/toml_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <limits>
#include <memory>
#include <sstream>
#include <system_error>

namespace tarn::config {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Status system_fault(std::string_view verb, const std::filesystem::path& file) {
  const int error = errno;
  return fault(error == ENOENT ? Code::kNotFound : Code::kIo, "cannot {} {}: {}", verb,
               file.string(), std::generic_category().message(error));
}

bool write_and_sync(int descriptor, std::string_view text, mode_t mode) {
  const File out(fdopen(descriptor, "w"), std::fclose);
  return out && fchmod(descriptor, mode) == 0 &&
         std::fwrite(text.data(), 1, text.size(), out.get()) == text.size() &&
         std::fflush(out.get()) == 0 && fsync(descriptor) == 0;
}

}  // namespace

Result<std::string> read_text(const std::filesystem::path& file) {
  const File in(std::fopen(file.c_str(), "re"), std::fclose);
  if (!in) return system_fault("read", file);
  std::string text;
  std::array<char, 4096> piece{};
  while (const std::size_t size = std::fread(piece.data(), 1, piece.size(), in.get())) {
    text.append(piece.data(), size);
    if (text.size() > kMaxFileBytes) {
      return fault(Code::kInvalid, "{} is over 16 MiB, so it is not one of Tarn's settings files",
                   file.string());
    }
  }
  if (std::ferror(in.get()) != 0) return system_fault("read", file);
  return text;
}

Status replace_file(const std::filesystem::path& file, std::string_view text, mode_t mode) {
  std::string temporary = file.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary.data(), O_CLOEXEC);
  if (descriptor < 0) return system_fault("write", file);
  if (!write_and_sync(descriptor, text, mode) || rename(temporary.c_str(), file.c_str()) != 0) {
    Status status = system_fault("write", file);
    unlink(temporary.c_str());
    return status;
  }
  const auto folder = std::filesystem::absolute(file).parent_path();
  const File opened(std::fopen(folder.c_str(), "re"), std::fclose);
  if (!opened || fsync(fileno(opened.get())) != 0) return system_fault("sync", folder);
  return {};
}

std::string quote(std::string_view text) {
  const toml::value<std::string> value(text);
  std::ostringstream out;
  out << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return out.str();
}

TomlReader::TomlReader(std::filesystem::path file, std::string_view text, std::int64_t format)
    : file_(std::move(file)) {
  try {
    root_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    refuse_line(error.source().begin.line, error.description());
  }
  const auto found = integer(root_, "format", 0, std::numeric_limits<std::int64_t>::max());
  if (status_.ok() && found != format) {
    refuse(*root_.get("format"),
           fmt::format("this is format {}, but Tarn {} reads format {}; use the version of Tarn "
                       "that wrote the file",
                       found, TARN_VERSION, format));
  }
}

void TomlReader::refuse(const toml::node& where, std::string_view cause) {
  refuse_line(where.source().begin.line, cause);
}

void TomlReader::refuse_line(std::size_t line, std::string_view cause) {
  if (!status_.ok()) return;
  status_ =
      fault(Code::kInvalid, "{}:{}: {}", file_.string(), std::max<std::size_t>(line, 1), cause);
}

void TomlReader::allow_only(const toml::table& table,
                            std::initializer_list<std::string_view> keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    refuse(value,
           fmt::format("unknown key '{}'; the keys here are {}", key.str(), fmt::join(keys, ", ")));
  }
}

const toml::node* TomlReader::find(const toml::table& table, std::string_view key, bool required) {
  const toml::node* value = table.get(key);
  if (value == nullptr && required) refuse(table, fmt::format("'{}' is missing", key));
  return value;
}

std::string TomlReader::text(const toml::table& table, std::string_view key,
                             const std::optional<std::string>& otherwise) {
  const toml::node* value = find(table, key, !otherwise);
  if (value == nullptr) return otherwise.value_or("");
  auto text = value->value_exact<std::string>();
  if (text && text->find('\0') == std::string::npos) return *text;
  refuse(*value, fmt::format("'{}' must be text in quotes", key));
  return {};
}

std::int64_t TomlReader::integer(const toml::table& table, std::string_view key, std::int64_t least,
                                 std::int64_t most, std::optional<std::int64_t> otherwise) {
  const toml::node* value = find(table, key, !otherwise);
  if (value == nullptr) return otherwise.value_or(least);
  const auto found = value->value_exact<std::int64_t>();
  if (found && *found >= least && *found <= most) return *found;
  refuse(*value, fmt::format("'{}' must be a whole number from {} to {}", key, least, most));
  return least;
}

}  // namespace tarn::config
