# reshare-1: a repair never applied while another holder was down

**Found by.** A model's review, by asking what a key's holders say about servers that have failed since its DKG.

**Cause.** A repair applied only if it had more holders than the key. A dead or silent server stays among the key's holders, and is missing from the repair's. So with k such servers, k others could lose their shares
and request repairs forever. Thirteen liars that hold a key with 14 honest servers could so keep the other 13 from ever getting shares.

**Fix.** A repair applies if it has a holder that the key lacks.

**Cost.** A holder that is down during a repair loses its shares, and requests the next one when it returns. Every sharing still has 27 holders. Liars gain almost nothing: by reporting their own shares missing,
they could already make any repair with 28 holders apply.

**Test.** `a_server_gets_its_shares_back_while_another_holder_is_dead` was seen failing: the server had no shares after 60 s.
