import tagwarden as tw


class Till(tw.Sink):
    charge = tw.Input(int)

    @tw.on(charge)
    def book(self, charge):
        with open("booked", "a") as file:
            print(charge.id, file=file)
