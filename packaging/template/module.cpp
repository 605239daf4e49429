#include "federates.hpp"

// The types that federation.toml may name.
TAGWARDEN_MODULE(Thermometer, Thermostat, Heater)
