#include "node/run_archive.hpp"

#include <fcntl.h>

#include "store/storage/checksum.hpp"

namespace tarn::node {
namespace {

using history::KeptRun;

// A file takes whole pages of the disk, and an entry some memory.
constexpr std::uint64_t kLeastBytesOfRun = 8 << 10;

struct RunFile {
  std::uint32_t format = history::kFormat;
  std::uint64_t checksum = 0;
  Buffer run;
  TARN_FIELDS(format, checksum, run)
};

// kCorrupt is for a file that no release could read.
Result<KeptRun> read_run(const os::Path& path) {
  Result<std::string> text = os::read_tail(path, 2 * history::KeepRun::kMostBytes);
  if (!text.ok()) return text.status();
  const auto file = wire::decode<RunFile>(Buffer::adopt(std::move(*text)));
  if (!file || file->checksum != storage::checksum_of(file->run.bytes()))
    return fault(Code::kCorrupt, "the run's record is damaged");
  auto run = file->format == history::kFormat ? wire::decode<KeptRun>(file->run) : std::nullopt;
  if (!run) return fault(Code::kInvalid, "the run's record has the format {}", file->format);
  return std::move(*run);
}

}  // namespace

os::Path RunArchive::file_of(const std::string& user, std::uint64_t id) const {
  return folder_ / fmt::format("{:016x}-{}", storage::checksum_of(std::as_bytes(std::span(user))),
                               history::name_of_run(id));
}

void RunArchive::load() {
  if (std::exchange(is_loaded_, true)) return;
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder_, error); file != end(file);
       file.increment(error)) {
    Result<KeptRun> run = read_run(file->path());
    if (run.ok() && file->path() == file_of(run->user, run->summary.id)) {
      note(std::move(*run));
    } else if (run.ok() || run.code() == Code::kCorrupt) {
      std::filesystem::remove(file->path(), error);
    }
  }
}

void RunArchive::note(KeptRun run) {
  Entry& entry = entries_[file_of(run.user, run.summary.id)];
  bytes_ -= entry.bytes;
  bytes_ += entry.bytes = kLeastBytesOfRun + std::exchange(run.run, {}).size();
  entry.run = std::move(run);
}

Status RunArchive::keep(const KeptRun& run) {
  load();
  const os::Path file = file_of(run.user, run.summary.id);
  const auto known = entries_.find(file);
  if (known != entries_.end() && known->second.run.summary.seconds > run.summary.seconds) return {};
  const Buffer body = wire::encode_flat(run);
  const Buffer bytes =
      wire::encode_flat(RunFile{.checksum = storage::checksum_of(body.bytes()), .run = body});
  if (Status made = os::make_folder(folder_); !made.ok()) return made;
  const os::Path draft = folder_ / "draft";
  const Result<os::Descriptor> opened = os::open(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (!opened.ok()) return opened.status();
  if (Status written = os::write_all(*opened, bytes.text()); !written.ok()) return written;
  if (::rename(draft.c_str(), file.c_str()) != 0) return os::system_fault(errno, "keep a run");
  note(run);
  while (bytes_ > most_bytes_) drop_one();
  return {};
}

void RunArchive::drop_one() {
  std::vector<decltype(entries_)::iterator> choices;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) choices.push_back(entry);
  const auto keep_heaviest = [&](auto name_in) {
    std::map<std::string_view, std::uint64_t> bytes;
    for (const auto entry : choices) bytes[name_in(entry->second.run)] += entry->second.bytes;
    const auto heaviest =
        std::ranges::max_element(bytes, {}, [](const auto& pair) { return pair.second; })->first;
    std::erase_if(choices, [&](auto entry) { return name_in(entry->second.run) != heaviest; });
  };
  keep_heaviest([](const KeptRun& run) -> std::string_view { return run.user; });
  keep_heaviest([](const KeptRun& run) -> std::string_view { return run.summary.program; });
  const auto oldest = std::ranges::min(choices, {}, [](auto entry) {
    return entry->second.run.summary.began_unix + entry->second.run.summary.seconds;
  });
  std::error_code error;
  std::filesystem::remove(oldest->first, error);
  bytes_ -= oldest->second.bytes;
  entries_.erase(oldest);
}

std::vector<KeptRun> RunArchive::list(const history::ListRuns& wanted) {
  load();
  std::vector<KeptRun> runs;
  for (const auto& [file, entry] : entries_) {
    const history::Summary& summary = entry.run.summary;
    if (entry.run.user == wanted.user.value_or(entry.run.user) &&
        (summary.program == wanted.name ||
         history::name_of_run(summary.id).starts_with(wanted.name)))
      runs.push_back(entry.run);
  }
  std::ranges::sort(runs, std::greater{}, [](auto& run) { return run.summary.began_unix; });
  runs.resize(std::min<std::uint64_t>(runs.size(), wanted.most));
  return runs;
}

Result<KeptRun> RunArchive::get(const std::string& user, std::uint64_t id) const {
  return read_run(file_of(user, id));
}

}  // namespace tarn::node
