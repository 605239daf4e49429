#include <tagwarden/module.hpp>

#include "shapes/burst.hpp"
#include "shapes/cycles.hpp"
#include "shapes/jitter.hpp"
#include "shapes/payloads.hpp"
#include "shapes/pipelines.hpp"
#include "shapes/random.hpp"

TAGWARDEN_MODULE(bench::Source, bench::Relay, bench::Gather, bench::SumJudge, bench::Machine, bench::Zone,
                 bench::ZoneJudge, bench::Sensor, bench::Merger, bench::MergeJudge, bench::RingHead,
                 bench::RingJudge, bench::Camera, bench::PictureRelay, bench::PictureJudge, bench::TimedMixer,
                 bench::LedMixer, bench::MixJudge)
