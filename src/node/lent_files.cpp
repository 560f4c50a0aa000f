#include "node/lent_files.hpp"

#include <elf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "backup/heading.hpp"
#include "net/config/key_heading.hpp"
#include "node/confinement.hpp"
#include "node/folder.hpp"

namespace tarn::node {
namespace {

bool is_kept_from_others(const struct stat& facts, mode_t permission) {
  return facts.st_uid == ::geteuid() && (facts.st_mode & permission) == 0;
}

// Whatever has become of its name, owner and mode.
bool is_key_or_backup(const os::Descriptor& file) {
  constexpr std::size_t kMoreThanAKey = 512;
  std::string start(kMoreThanAKey, '\0');
  return ::pread(file.get(), start.data(), start.size(), 0) > 0 &&
         (config::looks_like_key(start) || start.starts_with(backup::kHeading));
}

// Empty if it names none.
std::string loader_named_by(const os::Descriptor& program) {
  Elf64_Ehdr header{};
  if (::pread(program.get(), &header, sizeof header, 0) <= 0) return {};
  for (std::size_t k = 0; k < header.e_phnum; ++k) {
    Elf64_Phdr part{};
    const auto place = static_cast<off_t>(header.e_phoff + k * sizeof part);
    if (::pread(program.get(), &part, sizeof part, place) <= 0) break;
    if (part.p_type != PT_INTERP) continue;
    std::array<char, PATH_MAX + 1> name{};
    if (::pread(program.get(), name.data(), PATH_MAX, static_cast<off_t>(part.p_offset)) > 0)
      return name.data();
  }
  return {};
}

}  // namespace

os::Descriptor hold_unopened(int folder, const char* path, int flags) {
  const open_how how{
      .flags = static_cast<unsigned>(O_PATH | O_CLOEXEC | (flags & (O_NOFOLLOW | O_DIRECTORY))),
      .resolve = RESOLVE_NO_MAGICLINKS};
  return os::Descriptor(static_cast<int>(::syscall(SYS_openat2, folder, path, &how, sizeof how)));
}

LentFiles::LentFiles(Loan loan)
    : trees_(without_links(std::move(loan.trees))),
      hidden_(without_links(std::move(loan.hidden))),
      is_trusted_(loan.is_trusted) {
  trees_.insert(trees_.end(), loan.literal_trees.begin(), loan.literal_trees.end());
}

// It judges the file that it holds, and then opens that very one, whatever has become of the path.
os::Descriptor LentFiles::open(int folder, const char* path, int flags) const {
  const os::Descriptor held = hold_unopened(folder, path, flags);
  struct stat facts {};
  struct statfs system {};
  if (!held || ::fstat(held.get(), &facts) != 0 || ::fstatfs(held.get(), &system) != 0) return {};
  const bool is_folder = S_ISDIR(facts.st_mode);
  if (system.f_type == PROC_SUPER_MAGIC || !(is_folder || S_ISREG(facts.st_mode))) return {};

  const os::Path link = fmt::format("/proc/self/fd/{}", held.get());
  std::error_code error;
  const os::Path file = std::filesystem::read_symlink(link, error);
  const auto lends_it = [&](const os::Path& tree) {
    return (is_trusted_ || (is_folder && file == tree) || !is_kept_from_others(facts, S_IROTH)) &&
           is_reached_from(tree, file);
  };
  if (error || std::ranges::none_of(trees_, lends_it)) return {};
  auto opened = os::open(link, O_RDONLY | (flags & O_NONBLOCK));
  if (!opened.ok() || is_key_or_backup(*opened) ||
      ::fcntl(opened->get(), F_SETFL, flags & (O_NONBLOCK | O_DIRECT)) != 0)
    return {};
  return std::move(*opened);
}

os::Descriptor LentFiles::open_loader_of(const os::Path& program) const {
  const auto opened = os::open(program, O_RDONLY);
  return opened.ok() ? open(AT_FDCWD, loader_named_by(*opened).c_str(), 0) : os::Descriptor();
}

bool LentFiles::is_reached_from(const os::Path& tree, const os::Path& file) const {
  const auto is_between = [&](const os::Path& path) {
    return is_above(tree, path) && is_above(path, file);
  };
  if (!is_above(tree, file) || std::ranges::any_of(hidden_, is_between)) return false;
  if (file == tree || is_trusted_) return true;
  if (has_blobs(tree)) return false;
  for (os::Path folder = file.parent_path(); folder != tree; folder = folder.parent_path()) {
    struct stat facts {};
    if (::lstat(folder.c_str(), &facts) != 0 || is_kept_from_others(facts, S_IXOTH) ||
        has_blobs(folder))
      return false;
  }
  return true;
}

}  // namespace tarn::node
