#include "faults/rollback.hpp"

#include "store/storage/posix_disk.hpp"

namespace tarn::faults {
namespace {

namespace fs = std::filesystem;

fs::path backup_of(fs::path folder) { return folder += ".copy"; }

}  // namespace

void back_up_store(const fs::path& folder) {
  fs::remove_all(backup_of(folder));
  fs::copy(folder / "store", backup_of(folder));
}

void roll_back_in_place(const fs::path& folder) {
  const fs::path store = folder / "store";
  const storage::Origin origin = storage::origin_of(store);
  for (const auto& file : std::vector(fs::directory_iterator(store), fs::directory_iterator())) {
    if (!fs::exists(backup_of(folder) / file.path().filename())) fs::remove(file);
  }
  fs::copy(backup_of(folder), store,
           fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  TARN_CHECK(storage::origin_of(store) == origin);
}

void roll_back_by_copying(const fs::path& folder) {
  fs::remove_all(folder / "store");
  fs::rename(backup_of(folder), folder / "store");
}

}  // namespace tarn::faults
