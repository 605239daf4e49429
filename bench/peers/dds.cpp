// One stage on Cyclone DDS: reliable, with no key, and with writes batched until the input runs dry.

#include <dds/dds.h>

#include <bit>

#include "peers/stage.hpp"
#include "sample.h"

namespace bench {
namespace {

constexpr std::size_t batch = 512;

dds_return_t check(dds_return_t result) {
  if (result < 0) throw std::runtime_error(dds_strretcode(result));
  return result;
}

class Participant {
 public:
  Participant() {
    dds_qset_reliability(qos_.get(), DDS_RELIABILITY_RELIABLE, DDS_INFINITY);
    dds_qset_history(qos_.get(), DDS_HISTORY_KEEP_ALL, 0);
    dds_qset_writer_data_lifecycle(qos_.get(), false);
  }

  [[nodiscard]] dds_entity_t writer(const std::string& name) const {
    return check(dds_create_writer(self_, topic(name), qos_.get(), nullptr));
  }
  [[nodiscard]] dds_entity_t reader(const std::string& name) const {
    return check(dds_create_reader(self_, topic(name), qos_.get(), nullptr));
  }

  [[nodiscard]] dds_entity_t waitset_for(dds_entity_t entity, std::uint32_t status) const {
    const dds_entity_t waitset = check(dds_create_waitset(self_));
    check(dds_set_status_mask(entity, status));
    check(dds_waitset_attach(waitset, entity, 0));
    return waitset;
  }

 private:
  [[nodiscard]] dds_entity_t topic(const std::string& name) const {
    return check(dds_create_topic(self_, &DdsSample_desc, name.c_str(), qos_.get(), nullptr));
  }

  dds_entity_t self_ = check(dds_create_participant(DDS_DOMAIN_DEFAULT, nullptr, nullptr));
  std::unique_ptr<dds_qos_t, decltype(&dds_delete_qos)> qos_{dds_create_qos(), dds_delete_qos};
};

void await(dds_entity_t waitset) { check(dds_waitset_wait(waitset, nullptr, 0, DDS_INFINITY)); }

void run(const Place& place) {
  Share share{place};
  const Participant participant;
  dds_write_set_batch(true);  // It only reaches domains that exist.
  const dds_entity_t reader = place.is_source() ? 0 : participant.reader(place.hop(place.stage - 1));
  const dds_entity_t writer = place.is_sink() ? 0 : participant.writer(place.hop(place.stage));
  if (writer != 0) await(participant.waitset_for(writer, DDS_PUBLICATION_MATCHED_STATUS));
  say_ready();

  if (place.is_source()) {
    share.pace([&](std::uint32_t round) {
      share.speak_all(round, [&](const Sample& sample) {
        const auto outgoing = std::bit_cast<DdsSample>(sample);
        check(dds_write(writer, &outgoing));
      });
      dds_write_flush(writer);
    });
    linger();
  }

  std::vector<DdsSample> samples(batch);
  std::vector<dds_sample_info_t> infos(batch);
  std::vector<void*> buffers(batch);
  for (std::size_t i = 0; i < batch; ++i) buffers[i] = &samples[i];
  for (const dds_entity_t arrivals = participant.waitset_for(reader, DDS_DATA_AVAILABLE_STATUS);;) {
    const std::size_t taken = check(dds_take(reader, buffers.data(), infos.data(), batch, batch));
    for (std::size_t i = 0; i < taken; ++i) {
      if (!infos[i].valid_data) continue;
      if (place.is_sink()) {
        share.collect(std::bit_cast<Sample>(samples[i]));
      } else {
        check(dds_write(writer, &samples[i]));
      }
    }
    if (taken == batch) continue;
    if (writer != 0) dds_write_flush(writer);
    await(arrivals);
  }
}

}  // namespace
}  // namespace bench

int main(int count, char** arguments) { return bench::drive(count, arguments, bench::run); }
