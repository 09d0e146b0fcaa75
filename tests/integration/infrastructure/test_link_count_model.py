"""Checks every interleaving of a model of src/server/namespace/link_count_order.h.

One file has one home. Each call has its own client, and the client of the first call may be killed. A history is right
if it is linearizable, where the killed call ends with its client and may have no effect. The home may crash once.
Omitted: the participants, whose intents only add waits; moves; timeouts other than that of the killed client's probe.
"""
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import pytest


class Call(NamedTuple):
    """A link adds `target`, an unlink removes `source`, and a rename does both. A call without a change reads."""
    source: str = ""
    target: str = ""
    removes_source: bool = False
    is_observer: bool = False

    def is_change(self) -> bool:
        return self.removes_source or bool(self.target)

    def list_changed_names(self) -> set[str]:
        return {self.target, self.source if self.removes_source else ""} - {""}

    def apply_to(self, names: frozenset[str]) -> tuple[frozenset[str], int]:
        """Returns the new names, and the result: -1 for an error, the link count for an observer, and otherwise 0."""
        if (self.source not in names if self.source else self.is_change() and not names) or self.target in names:
            return names, -1
        names = names ^ self.list_changed_names()
        return names, len(names) if self.is_observer else 0


class Progress(NamedTuple):
    step: str = "idle"
    predecessors: frozenset[int] = frozenset()  # The calls that had ended when this one began.
    needs_confirmation: bool = False
    holds_locks: bool = False
    result: int | None = None  # None: no effect.


class State(NamedTuple):
    names: frozenset[str]
    calls: tuple[Progress, ...]
    tickets: tuple[tuple[str, int], ...] = ()  # "arrival", "provisional" or "reservation".
    is_killed: bool = False
    has_crashed: bool = False

    def update_call(self, index: int, progress: Progress, ticket: str = "") -> "State":
        tickets = self.tickets + ((ticket, index),) * bool(ticket)
        if progress.step == "done":
            tickets = tuple(item for item in tickets if item[1] != index)
            progress = Progress("done", progress.predecessors, result=progress.result)
        return self._replace(calls=(*self.calls[:index], progress, *self.calls[index + 1:]), tickets=tickets)


class Model(NamedTuple):
    names: str
    calls: list[Call]
    is_moving: bool = False  # The changes commit serially, and lock their names only after the prepares.
    omitted_rule: str = ""

    def finish_call(self, state: State, index: int, has_effect: bool = True) -> State:
        names, result = self.calls[index].apply_to(state.names) if has_effect else (state.names, None)
        return state.update_call(index, state.calls[index]._replace(step="done", result=result))._replace(names=names)

    def may_start(self, state: State, index: int, earlier: tuple[tuple[str, int], ...]) -> bool:
        call = self.calls[index]
        for kind, other in earlier:
            has_common_name = bool({call.source, call.target} & self.calls[other].list_changed_names())
            if kind != "arrival" and has_common_name and self.omitted_rule != "name":
                return False
            if kind != "arrival" and call.is_observer and self.omitted_rule != kind:
                return False
        return not call.is_change() or self.may_lock(state, index)

    def may_lock(self, state: State, index: int) -> bool:
        call = self.calls[index]
        return state.calls[index].holds_locks or not any(
            progress.holds_locks and ({call.source, call.target} & other.list_changed_names()
                                      or other.source in call.list_changed_names())
            for other, progress in zip(self.calls, state.calls))

    def may_overtake(self, earlier: tuple[tuple[str, int], ...]) -> bool:
        return self.omitted_rule == "overtaking" or not any(
            first_kind == "arrival" and self.calls[first].is_observer and second_kind != "arrival" and first != second
            for (first_kind, first), (second_kind, second) in itertools.combinations(earlier, 2))

    def list_steps(self, state: State, index: int) -> Iterator[State]:
        call, progress = self.calls[index], state.calls[index]
        is_killed = index == 0 and state.is_killed
        earlier = tuple(itertools.takewhile(lambda item: item != ("arrival", index), state.tickets))
        is_valid = call.apply_to(state.names)[1] >= 0
        if progress.step == "idle":
            ended = {other for other, item in enumerate(state.calls)
                     if item.step == "done" or (other == 0 and state.is_killed)}
            yield state.update_call(index, Progress("sent", frozenset(ended)))
        elif progress.step == "sent":
            calls = tuple(item._replace(needs_confirmation=True)
                          if other != index and self.calls[other].is_change() and item.step not in ("idle", "done")
                          else item for other, item in enumerate(state.calls))
            yield state._replace(calls=calls).update_call(index, progress._replace(step="arrived"), "arrival")
        elif progress.step == "arrived" and self.may_start(state, index, earlier) and self.may_overtake(earlier):
            if not call.is_change() or not is_valid:
                yield self.finish_call(state, index)
            else:
                is_parallel = bool(call.source) and not self.is_moving
                yield state.update_call(index, progress._replace(step="prepared", holds_locks=is_parallel),
                                        "provisional" if is_parallel and not progress.needs_confirmation else "")
        elif progress.step == "prepared" and self.may_lock(state, index):
            if call.source and not progress.needs_confirmation:
                yield self.finish_call(state, index)
            else:
                holds_locks = progress.holds_locks or (bool(call.source) and self.omitted_rule != "source")
                yield state.update_call(index, progress._replace(step="probed", holds_locks=holds_locks), "reservation")
        elif progress.step == "probed":
            yield (self.finish_call(state, index, False) if is_killed
                   else state.update_call(index, progress._replace(step="confirmed")))
        elif progress.step == "confirmed" and self.may_lock(state, index):
            yield self.finish_call(state, index)
            if call.source and not self.is_moving and ("provisional", index) not in state.tickets:
                yield state.update_call(index, progress, "provisional")  # The confirmation ran during the prepares.

    def list_recoveries(self, state: State) -> Iterator[State]:
        """The next leader decides the provisional records in order, before it serves. Other started calls fail."""
        recorded = [index for kind, index in state.tickets if kind == "provisional"]
        for outcomes in itertools.product((False, True), repeat=len(recorded)):
            recovered = state._replace(has_crashed=True)
            for index, has_effect in zip(recorded, outcomes):
                recovered = self.finish_call(recovered, index, has_effect)
            for index, progress in enumerate(recovered.calls):
                if progress.step not in ("idle", "done"):
                    recovered = self.finish_call(recovered, index, False)
            yield recovered

    def is_linearizable(self, state: State) -> bool:
        for order in itertools.permutations(index for index, item in enumerate(state.calls) if item.result is not None):
            names = frozenset(self.names)
            for position, index in enumerate(order):
                names, result = self.calls[index].apply_to(names)
                is_hidden = index == 0 and state.is_killed and min(result, state.calls[0].result or 0) >= 0
                progress = state.calls[index]
                if (result != progress.result and not is_hidden) or progress.predecessors & set(order[position:]):
                    break
            else:
                if names == state.names:
                    return True
        return False

    def find_violation(self) -> State | None:
        stack = [State(frozenset(self.names), (Progress(),) * len(self.calls))]
        visited = set(stack)
        while stack:
            state = stack.pop()
            successors = [successor for index in range(len(self.calls)) for successor in self.list_steps(state, index)]
            if not successors:
                if state.is_killed and state.calls[0].result == -1:
                    state = state.update_call(0, state.calls[0]._replace(result=None))
                if any(item.step != "done" for item in state.calls) or not self.is_linearizable(state):
                    return state
                continue
            if not state.is_killed and state.calls[0].step not in ("idle", "done"):
                successors.append(state._replace(is_killed=True))
            if not state.has_crashed and any(kind == "provisional" for kind, _ in state.tickets):
                successors.extend(self.list_recoveries(state))
            stack.extend(set(successors) - visited)
            visited.update(successors)
        return None


STAT = Call(is_observer=True)
MODELS = {
    "links": Model("ac", [Call("a", "b"), Call("c", removes_source=True), STAT]),
    "visible_link": Model("a", [Call("a", "b"), Call("a", "c"), Call("a", "d", is_observer=True)]),
    "last_names": Model("ab", [Call("a", removes_source=True), Call("b", removes_source=True), STAT]),
    "descriptor": Model("a", [Call("a", removes_source=True), Call(target="b", is_observer=True), STAT]),
    "killed_descriptor": Model("a", [Call(target="b", is_observer=True), Call("a", removes_source=True), STAT]),
    "rename": Model("ab", [Call("a", "c", removes_source=True), Call("b", "d"), Call("a")]),
    "missing_name": Model("b", [Call("b", "a"), Call("b", "c", is_observer=True), Call("c")]),
    "replaced_source": Model("ab", [Call("a", "c"), Call("a", removes_source=True), Call("b", "a"), STAT],
                             is_moving=True),
    "removed_source": Model("ab", [Call("b", removes_source=True), Call("b", "a"), Call("a", removes_source=True)],
                            is_moving=True),
}


@pytest.mark.parametrize("name", MODELS)
def test_no_change_follows_a_call_that_began_after_the_end_of_its_client(name: str) -> None:
    assert MODELS[name].find_violation() is None


@pytest.mark.parametrize("name, rule", [("links", "reservation"), ("links", "provisional"), ("links", "overtaking"),
                                        ("rename", "name"), ("replaced_source", "source"),
                                        ("removed_source", "source")])
def test_each_rule_is_necessary(name: str, rule: str) -> None:
    assert MODELS[name]._replace(omitted_rule=rule).find_violation() is not None
