#include "cluster/publish/state_saver.h"

#include <algorithm>
#include <utility>

#include "base/trace.h"

namespace wam::cluster {

StateSaver::StateSaver(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, TickNumber first_tick)
    : mesh_(mesh),
      jobs_(jobs),
      check_(mesh, nullptr, (first_tick + kCheckpointTicks - 1) / kCheckpointTicks),
      builder_(mesh, checkpoints) {}

void StateSaver::on_tick(const Basis& basis, const TickInputs& inputs,
                         std::shared_ptr<const engine::Publisher> publisher) {
  if (!queue_.empty() && !queue_.back()->is_named) {
    Saving& newest = *queue_.back();
    newest.is_named = inputs.add_those_of(newest.tick + 1, newest.naming);
  }
  if (publisher) {
    encode(basis, std::move(publisher));
  }
  poll();
}

void StateSaver::encode(const Basis& basis, std::shared_ptr<const engine::Publisher> publisher) {
  const auto saving = queue_.emplace_back(std::make_shared<Saving>(Saving{basis.tick()}));
  const auto made = std::make_shared<CheckpointParts>();
  jobs_.compute_aside(
      weak_from_this(),
      [basis, publisher = std::move(publisher), made, version = mesh_.mine().engine.version,
       expected_bytes = last_bytes_ + last_bytes_ / 4] {
        *made = CheckpointParts::of({.tick = basis.cut->tick,
                                     .cut = basis.cut_hash,
                                     .engine_version = version,
                                     .settings = *basis.settings,
                                     .publisher = publisher->save()});
        made->add(parts_of(*basis.calibrator.value(), expected_bytes));
      },
      [this, saving, made, ordered_us = trace::now_us()](bool succeeded) {
        trace::note("states_encoded", saving->tick, trace::now_us() - ordered_us);
        saving->has_ended = true;
        if (succeeded) {
          last_bytes_ = made->parts[kFirstCalibratorPart]->size();
          saving->parts = std::move(*made);
        }
        poll();
      });
}

void StateSaver::on_digests(NodeId node, const PublishedDigests& theirs) {
  check_.on_digests(node, theirs);
  poll();
}

void StateSaver::review() {
  poll();
  if (!queue_.empty() && queue_.front()->is_told && queue_.front()->is_named) {
    check_.ask_from(queue_.front()->tick / kCheckpointTicks);
  }
}

void StateSaver::poll() {
  for (const std::shared_ptr<Saving>& saving : queue_) {
    if (!saving->has_ended) {
      break;
    }
    if (!std::exchange(saving->is_told, true)) {
      check_.add(saving->parts ? digest(serial::encode(saving->parts->manifest)) : 0);
    }
  }
  for (; !queue_.empty() && queue_.front()->is_told; queue_.pop_front()) {
    Saving& oldest = *queue_.front();
    const TickNumber number = oldest.tick / kCheckpointTicks;
    const bool is_seconded = check_.is_seconded(number) || mesh_.alone();
    if (oldest.parts && !is_seconded && check_.is_contradicted(number)) {
      contradicted_since_ = contradicted_since_.value_or(mesh_.now());
      break;
    }
    contradicted_since_.reset();
    if (oldest.parts && is_seconded && oldest.is_named) {
      builder_.begin(*std::move(oldest.parts), oldest.naming);
    } else if (!oldest.parts || (queue_.size() > 2 && queue_[2]->is_told)) {
      mesh_.count("checkpoints_left_out");
    } else {
      break;
    }
  }
  builder_.poll();
}

}  // namespace wam::cluster
