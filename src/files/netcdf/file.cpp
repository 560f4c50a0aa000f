#include "files/netcdf/file.hpp"

namespace tarn::files::netcdf {
namespace {

// Takes the place of HDF5's own handler, which closes the files that a program left open. That can
// only be done before HDF5 is first used, so it is done as this library is loaded.
struct AtExit {
  bool is_safe = true;

  AtExit() noexcept { H5dont_atexit(); }
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;
  ~AtExit() {
    if (is_safe) H5close();
  }
} at_exit;

}  // namespace

std::string name_as_stored(int file, const std::string& name) {
  int id = 0;
  if (nc_inq_varid(file, name.c_str(), &id) != NC_NOERR) return name;
  std::array<char, NC_MAX_NAME + 1> stored{};
  check(nc_inq_varname(file, id, stored.data()));
  return stored.data();
}

void note_failed_close() { at_exit.is_safe = false; }

labels::Strings take_strings(std::vector<char*>& lines) {
  labels::Strings strings;
  for (const char* line : lines) strings.emplace_back(line != nullptr ? line : "");
  nc_free_string(lines.size(), lines.data());
  return strings;
}

labels::Strings lines_of(const Values& characters, Index count) {
  labels::Strings lines(count);
  if (characters.bytes.empty()) return lines;
  const std::size_t width = characters.bytes.size() / lines.size();
  for (std::size_t k = 0; k < lines.size(); ++k) {
    const auto* start = reinterpret_cast<const char*>(&characters.bytes[k * width]);
    lines[k].assign(start, std::find(start, start + width, '\0'));
    lines[k].erase(lines[k].find_last_not_of(' ') + 1);
  }
  return lines;
}

}  // namespace tarn::files::netcdf
