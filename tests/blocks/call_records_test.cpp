#include "blocks/state_fixture.hpp"

namespace tarn::blocks {
namespace {

class Calls : public StateTest {
 protected:
  void pass_hours(std::uint32_t hours, std::uint32_t born_before_s = kBorn + 1) {
    for (; hours > 0; --hours) succeed(EndHour{state.calls().hour(), born_before_s});
  }
};

TEST_F(Calls, AnAcknowledgedCallIsRefused) {
  succeed(add(call(1), 0, 1));
  Element next = add(call(2), 0, 1);
  next.oldest = 2;
  succeed(next);
  EXPECT_EQ(code_of(add(call(1), 0, 1)), Code::kExpired);
  EXPECT_EQ(code_of(Settle{kHome, call(1)}), Code::kExpired);
  EXPECT_EQ(element(0), 2U);
}

TEST_F(Calls, SettlingRulesOutALateCopy) {
  succeed(add(call(1), 0, 1));
  EXPECT_EQ(value_of(Settle{kHome, call(1)}), 1U);
  EXPECT_EQ(value_of(Settle{kHome, call(2)}), 0U);
  EXPECT_EQ(code_of(add(call(2), 0, 1)), Code::kConflict);
  EXPECT_EQ(code_of(CommitAlone{kHome, part(call(2), patching(0, 9))}), Code::kConflict);
  EXPECT_EQ(element(0), 1U);
}

TEST_F(Calls, AnExpiredSessionIsNeverTakenForANewOne) {
  succeed(add(call(1), 0, 1));
  pass_hours(25);
  EXPECT_EQ(state.calls().find(call(1)).value_or(Record{}).fate, Fate::kApplied);
  pass_hours(1);
  EXPECT_TRUE(state.calls().empty());

  EXPECT_EQ(code_of(Settle{kHome, call(1)}), Code::kExpired);
  succeed(Resolve{kHome, call(5)});
  EXPECT_EQ(code_of(add(call(1), 0, 1)), Code::kExpired);
  EXPECT_EQ(value_of(add({8, 1, kBorn + 1, kHome}, 0, 1)), 1U);
}

TEST_F(Calls, AClockFarAheadShutsNobodyOut) {
  succeed(add({8, 1, kBorn + 1'000'000, kHome}, 0, 1));
  pass_hours(30);
  EXPECT_EQ(value_of(add(call(1), 0, 1)), 1U);
}

TEST_F(Calls, AnHourEndsOnce) {
  succeed(EndHour{0, 0});
  succeed(EndHour{0, 0});
  EXPECT_EQ(state.calls().hour(), 1U);
}

TEST_F(Calls, ANameIsAppliedOnceAndRememberedForAWeek) {
  const CommitAlone first{kHome, part(call(1), patching(0, 1)), "cycle"};
  succeed(first);
  succeed(first);
  EXPECT_EQ(code_of(CommitAlone{kHome, part(call(2), patching(0, 2)), "cycle"}), Code::kExists);
  succeed(Prepare{kHome, part(call(3), patching(0, 3))});
  EXPECT_EQ(code_of(Decide{kHome, call(3), 0, true, "cycle"}), Code::kExists);
  EXPECT_EQ(value_of(Decide{kHome, call(3)}), 0U);
  EXPECT_EQ(element(0), 1U);

  pass_hours(7 * 24 + 1);
  EXPECT_EQ(state.calls().find_name("cycle"), true);
  pass_hours(1);
  EXPECT_EQ(state.calls().find_name("cycle"), std::nullopt);
}

TEST_F(Calls, ANameLapsesWithTheLastArrayThatItsCallWrote) {
  const auto commit = [](std::uint32_t number, Written wrote) {
    return Decide{kHome, call(number), 0, true, "day", {}, std::move(wrote)};
  };
  succeed(commit(1, {{ArrayId{50}, "u"}, {ArrayId{51}, "v"}}));
  EXPECT_EQ(state.use_of("day"), NameUse::kApplied);
  succeed(DropArray{kHome, ArrayId{50}});
  restart();
  EXPECT_EQ(state.use_of("day"), NameUse::kPartlyLapsed);
  EXPECT_EQ(code_of(commit(2, {})), Code::kExists);
  succeed(DropArray{kHome, ArrayId{51}});
  EXPECT_EQ(state.use_of("day"), NameUse::kLapsed);
  EXPECT_EQ(value_of(Settle{kHome, {}, "day"}), 1U);

  pass_hours(20);
  succeed(CommitAlone{kHome, part(call(3), patching(0, 3)), "day", {{kArray, "w"}}});
  EXPECT_EQ(element(0), 3U);
  pass_hours(7 * 24);
  EXPECT_EQ(state.use_of("day"), NameUse::kApplied);
}

TEST_F(Calls, ANameLastsAsLongAsAnArrayThatItsCallWrote) {
  const Written wrote{{ArrayId{50}, "u"}, {ArrayId{51}, "v"}};
  succeed(Decide{kHome, call(1), 0, true, "day", {}, wrote});
  pass_hours(30 * 24);
  restart();
  EXPECT_EQ(state.use_of("day"), NameUse::kApplied);
  EXPECT_EQ(state.record_of("day").wrote, wrote);
  succeed(DropArray{kHome, ArrayId{50}});
  pass_hours(1);
  EXPECT_EQ(state.use_of("day"), NameUse::kPartlyLapsed);
  succeed(DropArray{kHome, ArrayId{51}});
  pass_hours(1);
  EXPECT_TRUE(state.calls().empty());
}

// Its bytes, as a format that lacks the last few wrote them.
Buffer in_format(std::uint8_t version, const Buffer& bytes, std::size_t lacking) {
  return flatten({wire::encode_flat(version), bytes.slice(1, bytes.size() - 1 - lacking)});
}

constexpr std::size_t kEmptyList = 8;

TEST_F(Calls, EntriesOfFormatsTwoAndThreeAreRead) {
  const std::size_t attempt = wire::encode_flat(Try{}).size();
  for (const auto& [entry, has_added] : std::vector<std::pair<Entry, bool>>{
           {Decide{kHome, call(1), 0, true, "a", {kOther}}, true},
           {CommitAlone{kHome, part(call(2), patching(0, 1)), "b"}, true},
           {Settle{kHome, {}, "c"}, false}}) {
    const Buffer bytes = encode_versioned(entry);
    Buffer older = bytes;
    if (const auto* alone = std::get_if<CommitAlone>(&entry)) {
      // Its part ends with fields that those formats lack too.
      const std::size_t rest =
          wire::encode_flat(std::tie(alone->name, alone->wrote)).size() + attempt;
      const std::size_t added =
          wire::encode_flat(std::tie(alone->part.extension, alone->part.handles,
                                     alone->part.receipt, alone->part.publication,
                                     alone->part.used))
              .size();
      older = flatten(
          {bytes.slice(0, bytes.size() - rest - added), bytes.slice(bytes.size() - rest, rest)});
    }
    for (const Buffer& old : {in_format(2, older, has_added ? kEmptyList + attempt : 0),
                              in_format(3, older, has_added ? attempt : 0)}) {
      const auto read = decode_versioned<Entry>(old);
      ASSERT_TRUE(read.ok());
      EXPECT_EQ(encode_versioned(*read), bytes);
    }
  }
}

TEST_F(Calls, AStateOfFormatThreeIsRead) {
  succeed(Decide{kHome, call(1), 0, true, "a", {}, {{ArrayId{50}, "u"}}});
  const Buffer saved = state.save();
  const std::size_t later =
      wire::encode_flat(std::tuple(Eras{}, Doubts{}, Family{}, Clones{}, Heirs{})).size();
  NameHistory history;
  const auto added = [&] {
    return wire::encode_flat(std::tuple(history, Receipts{})).size() + later;
  };
  history.later.taken["a"];
  const Buffer old = in_format(3, saved, added());
  ASSERT_TRUE(state.restore(state.applied(), old).ok());
  history = {};
  const Buffer rest = wire::encode_flat(std::tuple(history, Receipts{}));
  EXPECT_EQ(state.save(), flatten({in_format(kFormatVersion, old, 0), rest,
                                   saved.slice(saved.size() - later, later)}));
}

TEST_F(Calls, OldLogsAreReplayedWithTheirReceipts) {
  const auto prepare = [](std::uint64_t sequence, const std::string& name) {
    Prepare request{kHome, part(call(sequence), replacing(0, {call(sequence)}))};
    request.part.receipt.name = name;
    return request;
  };
  succeed(prepare(1, "a"));
  restart();
  succeed(Resolve{kHome, call(1), true});
  succeed(prepare(2, "b"));
  succeed(Resolve{kHome, call(2), false});
  succeed(prepare(3, "b"));
  succeed(Resolve{kHome, call(3), true});
  restart();
  EXPECT_EQ(code_of(prepare(4, "b")), Code::kExists);
}

TEST_F(Calls, ADenialRulesOutJustTheTriesThatHaveBegun) {
  const auto begin = [&] { return Try{state.record_of("a").as_of}; };
  const Try first = begin();
  EXPECT_EQ(value_of(Settle{kHome, {}, "a"}), 0U);
  const Try second = begin();
  EXPECT_EQ(value_of(Settle{kHome, {}, "a"}), 0U);
  const Try third = begin();
  restart();
  EXPECT_EQ(code_of(Decide{kHome, call(1), 0, true, "a", {}, {}, first}), Code::kRuledOut);
  EXPECT_EQ(code_of(CommitAlone{kHome, part(call(2), patching(0, 1)), "a", {}, second}),
            Code::kRuledOut);
  EXPECT_EQ(value_of(Decide{kHome, call(3), 0, true, "a", {}, {}, third}), 1U);
  EXPECT_EQ(value_of(Settle{kHome, {}, "a"}), 1U);
}

TEST_F(Calls, TheNameOfAnIdleCallGoesToOneTryThatKnewOfIt) {
  const Try unaware{state.record_of("a").as_of};
  succeed(Decide{kHome, call(1), 0, true, "a", {}, {}, {unaware.begun, true}});
  restart();
  EXPECT_TRUE(state.record_of("a").is_idle);
  const Try aware{state.record_of("a").as_of};
  EXPECT_EQ(code_of(Decide{kHome, call(2), 0, true, "a", {}, {}, unaware}), Code::kExists);
  EXPECT_EQ(value_of(Decide{kHome, call(3), 0, true, "a", {}, {}, aware}), 1U);
  EXPECT_EQ(code_of(Decide{kHome, call(4), 0, true, "a", {}, {}, aware}), Code::kExists);
}

TEST_F(Calls, AnAbortLeavesItsNameFreeAndSettlingDoesNot) {
  succeed(Decide{kHome, call(1), 0, false, "a"});
  EXPECT_EQ(value_of(Decide{kHome, call(2), 0, true, "a"}), 1U);
  EXPECT_EQ(value_of(Settle{kHome, {}, "a"}), 1U);

  EXPECT_EQ(value_of(Settle{kHome, {}, "b"}), 0U);
  EXPECT_EQ(code_of(Decide{kHome, call(3), 0, true, "b"}), Code::kRuledOut);
  EXPECT_EQ(value_of(Settle{kHome, {}, "b"}), 0U);
}

TEST_F(Calls, ACommitOutlivesItsSessionUntilAllHaveResolved) {
  succeed(Decide{kHome, call(1), 0, true, {}, {kOther}});
  pass_hours(30);
  restart();
  EXPECT_EQ(value_of(Decide{kHome, call(1)}), 1U);
  succeed(Forget{kHome, call(1)});
  EXPECT_TRUE(state.unresolved().empty());
  EXPECT_EQ(code_of(Decide{kHome, call(1)}), Code::kExpired);
}

}  // namespace
}  // namespace tarn::blocks
