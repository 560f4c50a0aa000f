"""No order of a few operations makes the ledger's rules repeat a step or skip one wrongly, but some does without each of RULES.

This models src/store/catalog/ledgers.cpp and src/cli/backup/jobs.cpp. The job has three steps, which write the arrays
a, b and a again: in place as C++ does, or by replacement as Python does. An array's values are the steps that it
holds. Users do anything to arrays, but tell the truth when they name the job. DEPTH=N tries longer orders.
"""

import os
from typing import NamedTuple

from rig import verdict

DEPTH = int(os.environ.get("DEPTH", 4))
WRITES = "aba"
VOID, VACANT = 0, -1
RULES = "ids", "one gone", "decision checks", "loss", "lost ledger", "bring", "keep names"


class Ledger(NamedTuple):
    steps: int = 0  # So many are saved.
    listed: tuple = ()  # Of (name, ID).
    is_suspect: bool = False
    released: frozenset = frozenset()  # The names that it no longer needs.


class State(NamedTuple):
    arrays: tuple = ()  # Of (name, ID, the steps that it holds).
    ledger: Ledger | None = None
    unaccounted: frozenset = frozenset()
    # A step that is prepared: its number, and the ID and values that it read.
    begun: tuple | None = None
    backup: tuple | None = None
    file: tuple | None = None


class Wrong(Exception):
    pass


def expected(name: str, steps: int) -> tuple:
    return tuple(k for k in range(steps) if WRITES[k] == name)


def by_name(state: State) -> dict:
    return {name: (array, held) for name, array, held in state.arrays}


def put(state: State, name: str, held: tuple, array: int | None = None) -> State:
    """A new array's ID is above any that the state still mentions."""
    if array is None:
        known = [one[1] for one in (*state.arrays, *(state.ledger or Ledger()).listed)]
        array = 1 + max([0, *known, *state.unaccounted, state.begun[1] if state.begun else 0])
    return state._replace(arrays=tuple(sorted((*drop(state, name).arrays, (name, array, held)))))


def create(state: State, name: str) -> State:
    if ledger := state.ledger:
        listed = tuple(one for one in ledger.listed if one != (name, VACANT))
        state = state._replace(ledger=ledger._replace(listed=listed))
    return put(state, name, ())


def drop(state: State, name: str) -> State:
    return state._replace(arrays=tuple(one for one in state.arrays if one[0] != name))


def suspect(state: State) -> State:
    return state._replace(ledger=state.ledger and state.ledger._replace(is_suspect=True))


class Model:
    def __init__(self, replaces: bool, without: str = "") -> None:
        self.replaces, self.has = replaces, lambda rule: rule != without

    def throws(self, state: State) -> bool:
        if (ledger := state.ledger) is None:
            return False
        arrays, live = by_name(state), {one[1] for one in state.arrays}
        differs = any(name in arrays and arrays[name][0] != own for name, own in ledger.listed)
        is_gone = ledger.steps > 0 and not any(own in live for _, own in ledger.listed)
        return ledger.is_suspect or differs and self.has("ids") or is_gone

    def refuses_skip(self, state: State) -> bool:
        ledger, live = state.ledger or Ledger(), {VACANT, *(one[1] for one in state.arrays)}
        needed = (own for name, own in ledger.listed if name not in ledger.released)
        return self.has("one gone") and not live.issuperset(needed)

    def check_arrays(self, state: State, steps: int) -> None:
        for name, _, held in state.arrays:
            if not set(expected(name, steps)) <= set(held):
                raise Wrong(f"it went on beside {name}")

    def begin(self, state: State):
        """A program skips the saved steps, and prepares the next. It may crash at any time."""
        if self.throws(state) or self.refuses_skip(state):
            return
        steps, arrays = (state.ledger or Ledger()).steps, by_name(state)
        kept = {k for _, held in arrays.values() for k in held}
        if any(k not in kept and WRITES[k] not in state.ledger.released for k in range(steps)):
            raise Wrong("skipped a step whose result has been removed")
        self.check_arrays(state, steps)
        if steps < len(WRITES):
            if WRITES[steps] not in arrays and steps == WRITES.index(WRITES[steps]):
                state = create(state, WRITES[steps])
            if read := by_name(state).get(WRITES[steps]):
                yield state._replace(begun=(steps, *read))

    def decide(self, state: State):
        (step, array, held), state = state.begun, state._replace(begun=None)
        yield state  # It crashed.
        ledger = state.ledger or Ledger()
        name = next((one[0] for one in state.arrays if one[1:] == (array, held)), None)
        if name is None or self.replaces and name != WRITES[step] or ledger.steps != step:
            return
        if self.has("decision checks") and self.throws(state):
            return
        if self.has("lost ledger") and array in state.unaccounted:
            return
        if held != expected(WRITES[step], step):
            raise Wrong(f"step {step} ran on {held}")
        self.check_arrays(state, step)
        state = put(state, name, (*held, step), None if self.replaces else array)
        listed = dict(ledger.listed) | {name: by_name(state)[name][0]}
        ledger = ledger._replace(listed=tuple(sorted(listed.items())))
        yield state._replace(
            ledger=ledger._replace(steps=step + 1, released=ledger.released - {name})
        )

    def change_arrays(self, state: State):
        for name, array, held in state.arrays:
            yield drop(state, name)
            if (ledger := state.ledger) and (name, array) in ledger.listed:  # An intermediate.
                ledger = ledger._replace(released=ledger.released | {name})
                yield drop(state, name)._replace(ledger=ledger)
            yield state._replace(file=held)
            # Elsewhere the job's own arrays keep their parts, so only x takes a name of another's.
            for other in "x" if name != "x" else {WRITES[held[0]]} if held else "ab":
                if other not in by_name(state):
                    yield put(drop(state, name), other, held, array)
                yield self.arrive(state, other, held)
        for name in "ab":
            yield create(state, name)
        if state.file:
            yield self.arrive(state, WRITES[state.file[0]], state.file)

    def arrive(self, state: State, name: str, held: tuple) -> State:
        """Values carry nothing: where the job has not listed the name, they are new data."""
        is_listed = state.ledger and WRITES[held[0]] in dict(state.ledger.listed) if held else False
        return put(state, name, held if is_listed else ())

    def lose(self, state: State):
        listed = {own for _, own in (state.ledger or Ledger()).listed}
        for name, array, held in state.arrays:
            if held:
                lost = put(state, name, held[:-1], array)
                lost = lost._replace(unaccounted=state.unaccounted | {array})
                yield suspect(lost) if array in listed and self.has("loss") else lost
        if state.ledger:  # The catalog goes back, by one step or by all.
            lost = state._replace(unaccounted=frozenset(one[1] for one in state.arrays), file=None)
            yield lost._replace(ledger=None)
            if state.ledger.steps > 1:
                yield suspect(
                    lost._replace(ledger=state.ledger._replace(steps=state.ledger.steps - 1))
                )

    def name_the_job(self, state: State):
        if not (ledger := state.ledger) or state.begun:
            return
        new_data = tuple((name, array, ()) for name, array, _ in state.arrays)
        yield state._replace(arrays=new_data, ledger=None, unaccounted=frozenset(), file=None)
        arrays = by_name(state)
        if all(
            arrays.get(name, (0, None))[1] == expected(name, ledger.steps)
            for name, _ in ledger.listed
        ):
            listed = tuple((name, arrays[name][0]) for name, _ in ledger.listed)
            taken = state.unaccounted - {own for _, own in listed}
            yield state._replace(ledger=Ledger(ledger.steps, listed), unaccounted=taken)

    def restore(self, state: State, names: set, takes_back: bool) -> State:
        arrays, saved, unaccounted = state.backup
        saved_ids, new = {own for _, own in (saved or Ledger()).listed}, {}
        for name, array, held in arrays:
            if name in names:
                is_jobs = (
                    array in saved_ids
                    or array in unaccounted
                    or name in dict((saved or Ledger()).listed)
                )
                state = put(state, name, held) if is_jobs else self.arrive(state, name, held)
                new[array] = by_name(state)[name][0]
        state = state._replace(
            unaccounted=state.unaccounted | {new[k] for k in new.keys() & unaccounted}
        )
        ledger = saved or Ledger()
        if not takes_back and not any(own in new or name in names for name, own in ledger.listed):
            return state
        if state.ledger and not takes_back:
            return suspect(state)
        if not takes_back and not self.has("bring"):
            return state
        listed = {name: new.get(own, min(own, VOID)) for name, own in ledger.listed}
        if state.ledger and self.has("keep names"):
            for name, _ in state.ledger.listed:
                listed.setdefault(name, by_name(state)[name][0] if name in names else VACANT)
        is_part = any(array in saved_ids and array not in new for _, array, _ in arrays)
        is_suspect = ledger.is_suspect or is_part
        return state._replace(
            ledger=Ledger(ledger.steps, tuple(sorted(listed.items())), is_suspect, ledger.released)
        )

    def after(self, state: State):
        yield from self.decide(state) if state.begun else self.begin(state)
        yield from self.change_arrays(state)
        yield from self.lose(state)
        yield from self.name_the_job(state)
        yield state._replace(backup=(state.arrays, state.ledger, state.unaccounted))
        if state.backup:
            yield State(backup=state.backup)  # A new cluster.
            free = {one[0] for one in state.backup[0]} - by_name(state).keys()
            for names in [{name} for name in sorted(free)] + [free] * (len(free) > 1):
                yield self.restore(state, names, False)
                yield self.restore(state, names, True)

    def explore(self) -> int:
        """It starts from each point of an undisturbed run, with a backup from each earlier one."""
        run = [State()]
        for _ in WRITES:
            run.append([*self.decide(next(self.begin(run[-1])))][-1])
        backups = [None] + [(one.arrays, one.ledger, one.unaccounted) for one in run]
        seen = {one._replace(backup=b): None for k, one in enumerate(run) for b in backups[: k + 2]}
        front = list(seen)
        for _ in range(DEPTH):
            earlier, front = front, []
            for state in earlier:
                try:
                    for one in self.after(state):
                        if one not in seen:
                            seen[one] = state
                            front.append(one)
                except Wrong as wrong:
                    story = [state]
                    while seen[story[-1]]:
                        story.append(seen[story[-1]])
                    raise Wrong("\n".join(map(str, [wrong, *reversed(story)]))) from None
        return len(seen)


def is_needed(rule: str) -> bool:
    try:
        Model(False, rule).explore()
    except Wrong:
        return True
    return False


try:
    states = sum(Model(replaces).explore() for replaces in (False, True))
except Wrong as wrong:
    verdict(False, str(wrong))
spare = [rule for rule in RULES if not is_needed(rule)]
verdict(not spare, f"{states} states are right. The rules that no order needs: {spare}")
