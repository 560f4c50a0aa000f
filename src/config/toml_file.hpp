// Strict reading and safe writing of the small TOML files in this folder.
#pragma once

// toml++ 3.3 asserts on some malformed table headers, which it would otherwise go on to refuse.
#define TOML_ASSERT(condition) static_cast<void>(0)

#include <sys/types.h>
#include <toml++/toml.h>

#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.hpp"

namespace tarn::config {

Result<std::string> read_text(const std::filesystem::path& file);
Status replace_file(const std::filesystem::path& file, std::string_view text, mode_t mode);

// `text` as a TOML string.
std::string quote(std::string_view text);

// Keeps the first fault that it meets, and gives harmless values after one.
class TomlReader {
 public:
  // Refuses text whose `format` is not `format`. `file` only names it in faults.
  TomlReader(std::filesystem::path file, std::string_view text, std::int64_t format);

  const toml::table& root() const { return root_; }
  const Status& status() const { return status_; }

  void refuse(const toml::node& where, std::string_view cause);
  void allow_only(const toml::table& table, std::initializer_list<std::string_view> keys);

  // A key with no `otherwise` must be present.
  std::string text(const toml::table& table, std::string_view key,
                   const std::optional<std::string>& otherwise = {});
  std::int64_t integer(const toml::table& table, std::string_view key, std::int64_t least,
                       std::int64_t most, std::optional<std::int64_t> otherwise = {});

 private:
  void refuse_line(std::size_t line, std::string_view cause);
  const toml::node* find(const toml::table& table, std::string_view key, bool required);

  std::filesystem::path file_;
  toml::table root_;
  Status status_;
};

}  // namespace tarn::config
