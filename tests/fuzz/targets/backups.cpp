// What a node reads from a backup. Checksums are made to fit, so that the parsers behind them run.
#include "backup/format.hpp"
#include "fuzz/targets/samples.hpp"

namespace tarn::fuzz {
namespace {

// The first byte picks a whole file, an index's file, or the contents of a manifest or of its
// parts.
bool read_backup(std::string_view input) {
  const std::size_t kind = take_choice(input, 4);
  const Buffer bytes = Buffer::copy_of(input);
  if (kind == 0) return backup::decode_file(bytes).ok();
  if (kind == 3) return backup::decode_contents(bytes).ok();
  if (kind == 2) return backup::decode_manifest({.blobs = {storage::Blob::of(bytes)}}).ok();
  Result<backup::File> file = backup::decode_file(bytes);
  if (!file.ok()) return false;
  for (storage::Blob& blob : file->blobs) blob = storage::Blob::of(blob.bytes);
  return backup::decode_index(*file).ok();
}

Inputs backup_seeds() {
  const backup::BlockIndex index{{{}, {}}, {{{ArrayId{1}, 2}, {.pack = 1}}, {{ArrayId{1}, 3}, {}}}};
  backup::Manifest manifest{.indices = {{GroupId{1}, {}}}};
  manifest.contents = {.arrays = {{.name = "a", .attributes = {{"units", "K"}}}},
                       .users = {{"ann", {}}},
                       .old_steps = {{"3:ann:first", {{{ArrayId{1}, "a"}}}}},
                       .jobs = {catalog::JobRecords{
                           {{{"ann", "job"}, {.steps = {{"/1", 1}}, .arrays = {{"a", {}}}}}}}}};
  const std::string file(flatten(backup::encode_file(backup::encode_index(index))).text());
  return {'\0' + file, '\1' + file, '\2' + std::string(wire::encode_flat(manifest).text()),
          '\3' + std::string(wire::encode_flat(manifest.contents).text())};
}

}  // namespace

constinit const Target kBackups{"backups", read_backup, backup_seeds, 5000};

}  // namespace tarn::fuzz
