// The cluster's one view of which nodes are slow, and the judgement that makes it.
//
// A node is slow only next to the others, so a cluster that is busy or slow all over has none.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/wire.hpp"

namespace tarn::placement {

enum class Resource : std::uint8_t { kLink, kDisk, kProcessors };
inline constexpr std::array kResources{Resource::kLink, Resource::kDisk, Resource::kProcessors};

const char* name_of(Resource resource);

// What became of the cores that a node may use, lately.
struct ProcessorUse {
  std::uint64_t pool = 0;  // The same for nodes that share their cores.
  double cores = 0;
  double idle = 0;
  double own = 0;  // Used by the node and its workers.
  double threads = 0;
  std::optional<double> quota;  // The most cores that a control group lets the pool use.
  TARN_FIELDS(pool, cores, idle, own, threads, quota)

  // The part of its threads' cores that other programs and the quota leave to Tarn.
  double part_left() const;
};

// What a node has measured of itself. A part is empty if nothing recent shows it.
struct Measurements {
  std::optional<double> link_bytes_per_s;
  std::optional<double> disk_bytes_per_s;
  std::optional<ProcessorUse> processors;
  std::string machine;       // Whose nodes share one link.
  std::uint64_t device = 0;  // The same for those of its nodes that share a disk.
  bool disk_hangs = false;
  // As Gauge::is_in_doubt().
  bool link_in_doubt = false;
  bool disk_in_doubt = false;
  bool is_stopping = false;
  bool workers_use_disk = false;
  std::uint32_t threads = 1;
  bool lacks_descriptors = false;
  // Peers that it goes on hearing from, but whose echoes are long overdue, with the most that
  // their links can be carrying, in bytes a second.
  std::vector<std::pair<NodeId, double>> full_links;
  TARN_FIELDS(link_bytes_per_s, disk_bytes_per_s, processors, machine, device, disk_hangs,
              link_in_doubt, disk_in_doubt, is_stopping, workers_use_disk, threads,
              lacks_descriptors, full_links)
};

struct Slowness {
  Resource resource{};       // Its slowest.
  double speed = 1;          // Of that, where the median node's is 1.
  bool is_stopping = false;  // It is not slow, but has asked to be set aside.
  // Set if it is the disk, and loops can do without that. Then this is their speed on the node.
  std::optional<double> speed_without_disk;
  bool lacks_descriptors = false;  // It is not slow, but no new program can connect to it.
  TARN_FIELDS(resource, speed, is_stopping, speed_without_disk, lacks_descriptors)

  // Such a node would hold up its groups' commits and others' reads by more than its work is worth.
  bool is_set_aside() const { return speed < 1.0 / 3; }
  bool operator==(const Slowness&) const = default;
};

struct Health {
  // Rises with each change: the term of the catalog's leader that judged, and a count.
  std::pair<std::uint64_t, std::uint64_t> version;
  std::map<NodeId, Slowness> slow;
  std::map<NodeId, double> sizes;  // Threads over the median node's, unless that is 1.
  TARN_FIELDS(version, slow, sizes)

  double size_of(NodeId node) const { return sizes.contains(node) ? sizes.at(node) : 1; }

  // Such a node gets no copies of blobs, and leads no group.
  bool is_set_aside(NodeId node) const;
  std::vector<NodeId> set_aside() const;

  // For loops, which a slow disk need not hold up. A node that is unfit for them is set aside too.
  double speed_of(NodeId node) const;
  bool is_unfit(NodeId node) const;
  std::vector<NodeId> unfit() const;
};

// The medians, in bytes a second, or 0 until most nodes have measured.
struct UsualRates {
  double link = 0;
  double disk = 0;
  TARN_FIELDS(link, disk)
};

struct Rate {
  double value = 0;
  bool in_doubt = false;
};
using Rates = std::map<NodeId, Rate>;

class Judge {
 public:
  // It takes over from the judge that made `health`, whose version stands until there is a change.
  // A later view of that judge's may yet turn up.
  Judge(Health health, std::uint64_t term, UsualRates usual);

  void hear(NodeId node, const Measurements& measurements, Time now);
  // Call it a few times a second. `members` are in order.
  void review(const std::vector<NodeId>& members, Time now);

  std::uint64_t term() const { return term_; }
  const Health& health() const { return health_; }
  UsualRates usual() const { return usual_; }
  // Whether the node is set aside for a link or a disk that is still shown to be slow, beyond
  // doubt. Only such a node may be replaced.
  bool is_faulty(NodeId node) const;

 private:
  // The case against one resource of one node.
  struct Case {
    double speed = 1;                 // As published.
    std::optional<Time> worse_since;  // Than that.
    std::optional<Time> better_since;
    double least_since_better = 0;
    Time shown;              // When it was last found bad, beyond doubt.
    bool is_proven = true;   // Whether that was shortly before the last word of it.
    bool is_needed = false;  // A disk, by loops, at some time since it was found slow.
    bool is_bad = false;     // In this spell.
    Time spell_began;
    int brief_spells = 0;  // In a row, before this one.

    void weigh(Resource resource, double measured, Time now, bool in_doubt = false);
    void note_spell(bool bad, Time now);
    void publish(double new_speed);
  };
  struct Report {
    Measurements measurements;
    Time heard;
  };

  Rates fresh_rates(Resource resource, Time now) const;
  // Needs no usual rate, of which an idle cluster has none. Gives the nodes whose disks hang.
  std::vector<NodeId> weigh_hung_disks(std::size_t members, Time now);
  Rates fresh_processors(Time now) const;
  // A link may be too full to carry its own node's reports.
  void weigh_full_links(Time now);
  void note_needed_disks();
  std::map<NodeId, Slowness> verdicts() const;
  std::map<NodeId, double> sizes(const std::vector<NodeId>& members) const;

  Health health_;
  std::uint64_t term_;
  UsualRates usual_;
  Time began_ = Time::max();  // Its first review.
  std::map<NodeId, Report> reports_;
  std::map<std::pair<NodeId, Resource>, Case> cases_;
};

}  // namespace tarn::placement
