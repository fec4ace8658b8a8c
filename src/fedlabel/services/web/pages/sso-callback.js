// The page to which the identity provider redirects.

import { completeSingleSignOn } from "./single-sign-on.js";

const parameters = new URLSearchParams(location.search);
history.replaceState(null, "", location.pathname);
location.replace(await completeSingleSignOn(parameters));
