#include "faults/record/record.hpp"

#include <fcntl.h>

#include <chrono>
#include <fstream>
#include <map>
#include <sstream>

#include "faults/record/require.hpp"

namespace tarn::faults {
namespace {

constexpr std::string_view kExtension = ".record";

struct Collector {
  Record record;
  std::map<std::uint64_t, Attempt> attempts;

  void operator()(const Attempt& attempt) { attempts[attempt.number] = attempt; }
  void operator()(const Settled& settled) { record.settled.push_back(settled); }
  void operator()(const Sighting& sighting) { record.sightings.push_back(sighting); }
  void operator()(const Audited& audited) {
    if (!record.audited || record.audited->at < audited.at) record.audited = audited;
  }
  void operator()(const Silence& silence) { record.silences.push_back(silence); }
  void operator()(const Outage& outage) { record.outages.push_back(outage); }
};

}  // namespace

Instant now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Recorder::Recorder(const std::filesystem::path& folder, const std::string& name)
    : file_(
          value_of(os::open(folder / name += kExtension, O_WRONLY | O_CREAT | O_EXCL | O_APPEND))) {
}

void Recorder::add(const Entry& entry) const {
  require(os::write_all(file_, wire::encode_flat(entry).text()));
}

Record read_record(const std::filesystem::path& folder) {
  Collector collector;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    if (file.path().extension() != kExtension) continue;
    std::ostringstream bytes;
    bytes << std::ifstream(file.path(), std::ios::binary).rdbuf();
    wire::Reader reader(Buffer::adopt(std::move(bytes).str()));
    // The last entry is torn if its writer was killed in the middle of it.
    for (Entry entry; reader.get(entry), reader.ok();) std::visit(collector, entry);
  }
  for (auto& [number, attempt] : collector.attempts) {
    collector.record.attempts.push_back(std::move(attempt));
  }
  return std::move(collector.record);
}

}  // namespace tarn::faults
