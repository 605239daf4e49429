// A library that a module brings along, under the same name in every version.

unsigned tariff() { return TARIFF; }
