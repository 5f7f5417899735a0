// Is this new rack sound? Tests the cables of switches, ports and findings, a batch at a time.
import { operatorButton } from '../actions.js';
import { Refusal, request } from '../api.js';
import { field, userName } from '../dialog.js';
import { card, h, name, note, region, table } from '../dom.js';
import { linkLine, outcomeTag } from '../finding.js';
import { count, plural } from '../format.js';
import { refresh } from '../live.js';
import { testWait } from '../verify.js';

const lengths = [[0, 'Once'], [5, '5 minutes'], [30, '30 minutes'], [120, '2 hours']];
const [tries, rest] = [5, 2000];

const sleep = (ms) => new Promise((resolve) => { setTimeout(resolve, ms); });

// A test is safe to repeat, should its collector fail in the middle of it.
async function postBatch(body, tried = 1) {
  try {
    return JSON.parse(await request('verify/batch', { body, timeout: testWait }));
  } catch (error) {
    if (tried === tries || (error instanceof Refusal && error.status < 500)) throw error;
    await sleep(rest);
    return postBatch(body, tried + 1);
  }
}

// A cable shows its worst test.
const gravity = { clean: 0, untested: 1, harmed: 2 };

function report({ cables = [], tests = {}, pass, running, problem }) {
  const tested = cables.filter((cable) => tests[cable]);
  const harmed = tested.filter((cable) => tests[cable].worst.outcome === 'harmed');
  return [
    problem && h('p', { class: 'notice', role: 'alert' }, `The test has stopped: ${problem}`),
    pass && card('Cables', null,
      h('p', { role: 'status' }, running ? `Pass ${pass}: ` : 'Ended: ', `${count(tested.length)} of ${plural(cables.length, 'cable')} tested, ${count(harmed.length)} harmed.`),
      table(['Cable', 'Outcome', '>Tests', 'Result'], cables, (cable) => {
        const { worst, times } = tests[cable] ?? {};
        return worst ? [linkLine(worst.directions[0].link, '↔'), outcomeTag(worst.outcome), count(times), worst.summary] : [name(cable), note('not yet'), '', ''];
      }, { key: (cable) => cable, limit: Infinity })),
  ];
}

export function verifyView(query) {
  const [result, buttons] = [region(report), region((running, session) => (running
    ? h('button', { type: 'button', 'data-key': 'Stop', onclick: () => { state = { ...state, stopping: true }; } }, 'Stop')
    : operatorButton('Verify', session, { class: 'primary' })))];
  const form = h('form', { class: 'filters', onsubmit: start },
    field('Switches, ports or findings', h('input', { name: 'targets', type: 'search', required: true, value: query.get('targets'), placeholder: 'tor3 agg7:swp2' })),
    field('For', h('select', { name: 'minutes' }, lengths.map(([value, label]) => h('option', { value }, label)))),
    field('Also at size', h('input', { name: 'size', type: 'number', min: 112, max: 9216, placeholder: 'bytes' })),
    buttons.node);
  let [state, user] = [{}, ''];
  const change = (changes) => {
    state = { ...state, ...changes };
    refresh();
  };
  const goesOn = () => !state.stopping && form.isConnected;

  // Harmed cables get no further test, which would pass for proof of a repair.
  const harmedCables = () => Object.keys(state.tests).filter((cable) => state.tests[cable].worst.outcome === 'harmed');

  async function runPass(body, mayGoOn) {
    for (const skip = harmedCables(); mayGoOn() && !state.cables?.every((cable) => skip.includes(cable));) {
      const { cables, tested, results } = await postBatch({ ...body, skip });
      const tests = { ...state.tests };
      tested.forEach((cable, i) => {
        const { worst = results[i], times = 0 } = tests[cable] ?? {};
        tests[cable] = { worst: gravity[results[i].outcome] >= gravity[worst.outcome] ? results[i] : worst, times: times + 1 };
      });
      skip.push(...tested);
      change({ cables, tests });
    }
  }

  async function start(event) {
    event.preventDefault();
    if (state.running) return;
    const values = Object.fromEntries(new FormData(form));
    const body = { targets: values.targets.split(/\s+/).filter(Boolean), size: Number(values.size), by: user };
    const end = Date.now() + 60000 * values.minutes;
    const inTime = () => goesOn() && Date.now() < end;
    state = { tests: {} };
    change({ running: true, pass: 1 });
    try {
      await runPass(body, goesOn);
      while (inTime() && harmedCables().length < state.cables.length) {
        change({ pass: state.pass + 1 });
        await Promise.all([runPass(body, inTime), sleep(rest)]);
      }
    } catch (error) {
      change({ problem: error.message });
    }
    change({ running: false });
  }

  function update({ session }) {
    user = userName(session);
    buttons.show(state.running, session);
    result.show(state);
  }
  return { node: h('div', { class: 'stack' }, card('Are these cables sound?', 'The test stops if you leave this view.', form), result.node), update };
}
